# A source that came back after 14 hours was still named ten minutes later

**How it showed.** Under 40 queries, a gauge one hop from an idle base slept for 14 hours. Its log was a few packets, but 600 s after its return most of its 67,000 windows were incomplete.

**Found by.** The audit of `fc189c9`.

**Cause.** Any word from a source, even of the present round, made all its windows wait to be judged again, 400 in 2 s. Only what those 400 lacked was asked for, so each
window needed two turns or more. Windows that had left memory also came back only an hour's worth in each round.

**Fix.** The dossier keeps which time its news is about (`base/evidence/news.py`), and a window is judged again only for news of its own time. So the whole absence is asked for at once.
The next hour comes down from the shelf as soon as the last is done.

**A second limit.** The base revised 400 windows in a turn, and had about 260 turns in ten minutes, so more than about 100,000 windows still took longer. The 400 stay, because revising
runs on the loop that serves the radio and the deadlines. But while a turn clears most of its windows, the next now follows at the next step, 200 ms later, if its answers are out and no wave or live window needs the loop.
`test_ten_minutes_are_enough_to_revise_a_day_and_a_half_of_forty_queries` shows it, to scale, and five days, which is all that a log holds, passed once too. That is in virtual time. With real processes the processor is then the limit, and that was not measured.

**Test.** `tests/stories/test_catching_up.py::test_fourteen_hours_of_forty_queries_are_caught_up_in_ten_minutes`, and in `tests/base/results/test_windows.py`,
`test_a_source_that_speaks_of_the_present_is_asked_for_all_its_absence_at_once` and `test_the_next_slice_does_not_wait_for_the_next_round`.

**Cost.** Eight bytes of the base's memory for each node and each five minutes of open windows.
