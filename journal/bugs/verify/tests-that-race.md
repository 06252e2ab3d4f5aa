# Some tests raced with the machine's speed, or with each other

**How it showed.** The tests that use threads, processes or the browser were run several to a core, with random delays in the service, a slower and a faster background tick, and slow syncs.

**Found by.** An independent check.

**Cause and fix.**

| Test | Cause | Fix |
|---|---|---|
| `test_a_run_does_not_end_while_its_base_hangs` | Its 6 s of patience with the hung base also bounded the base's start. With six to a core, all six failed. | The same 6 s, from the hang until the waking. |
| `test_a_process_that_stays_silent_is_paused_until_it_answers` | Likewise its 1 s bounded the nodes' start, which was then recorded as a second outage. Four of four failed. | The same 1 s, for the hang alone. |
| `test_the_console_holds_its_place_between_two_streams_and_leaves_no_cursor_behind` | It let the console stream again just before closing it. A request that is under way can be served after `/leave`, and takes the place anew: 2 closings in 40, when aimed at that moment. | The page's streams are refused from within it, and stay so. The test waits for the first refusal. |
| `test_a_base_that_freezes_over_the_details_of_a_query_is_missed` | It gave the browser 3 s to make a request. | It waits for the request, and then the same 3 s. |
| `test_a_seed_replays_the_same_in_another_process_and_keeps_its_evidence` | It left `PYTHONSAFEPATH` set. If the same worker then ran `test_every_process_dies_with_a_medium_that_is_killed`, that could not import its run, and failed every time. | The variable is put back as the test ends. |
| Any that runs a medium in the test's own process | Earlier tests leave stores open until a full collection, and `select` fails from descriptor 1,024. Over 200 were seen. It failed only after a test that was made to drop 600 readers. | `tests/conftest.py` collects before a test if over 400 files are open. |

**Test.** Those above. No assertion, fault, workload or seed has changed.

**Cost.** None.

**Tried and failed.** Ignoring what a passing client says after it has left was thought through and not done. A page that the browser brings back, and a subscriber that fills a second gap, use their names again and could miss windows. A console whose last request overtakes its leaving holds its place for an hour, as one that is killed does.
