# One turn of the loop judged every window that waited

**How it showed.** Under wide damage to 10,000 nodes, turns took seconds and reports were late. On the wall clock, [most queries stopped for good](../../decisions/ten-thousand-processes.md), which was `province-overwhelms-its-base`.

**Found by.** `bench scale`, and that run.

**Cause.** A turn's work grew with the backlog, revisions competed with first reports, and a long turn or a slow start counted as a stall, which put deadlines off.

**Fix.** [Each kind of work has a share of the turn](../../decisions/bounded-turns.md), and first reports go first.

**Test.** `tests/stories/test_starved_base.py`, `tests/base/results/test_work_of_a_turn.py`, `tests/service/test_slow_start.py`

**Cost.** A base that is behind stops waiting for sources up to 15 s sooner, and repairs and revises more slowly. After a slow start, sources have that much less time.
