# Old windows stayed incomplete for over 600 s, while their sources were asked by a trickle

**How it showed.** At `42876b1`, in trials 940012 and 940003, windows still named about 100 and 25 sources that had been reachable for 600 s.

**Found by.** The audit of `fc189c9`, whose large seeds were run again.

**Cause.** Two.

- In 940012 the base was wiped, and 880 sources owed it four minutes each. Its call for hellos lasted 175 s, in mostly idle air. For all that time the backlog had one turn in 30 s,
  and the first turns went partly to asking for the same hellos.
- In 940003 every wave takes a whole round, so the backlog never has more than its share: half of a window that shrinks whenever a round trip takes 18 s. Over 20 hops in harsh air they often do, with no queue at all.
  About 25 sources were asked in a round, where 42 were needed.

**Fix.** The backlog gives way to a roll call for 30 s, as requests do, and asks for no hello during one. Once a source has waited for two minutes, the backlog's share is at least the first congestion window,
except while a live window is past half its time.

**Test.** Three tests of the backlog and the hellos in `tests/base/test_scheduler.py`.

**Cost.** An overdue backlog takes more air from live windows, which can make one late.

**Tried and failed.** Nothing else.
