# The console said calm without knowing it, hid peaks, and put dead floods first

**Found by.** An independent check, in a browser.

| how it showed | cause | fix |
|---|---|---|
| "No place is in alarm" stood for 17 s in a storm that was cut off, and for three minutes under a 15-minute rule | A window that had ended was taken for the present, and nodes' states were not looked at | The list and the tile say up to when calm is proved. While a node is doubted, unreachable or without readings, the list claims none |
| A late flood of 95 mm read "11, Extreme" | Cards gave the last value | An ended alarm gives its peak, and an open one both. So do History and mails |
| Eight grey cards for four places filled a phone above a live storm. A double click dismissed two | Late floods came first, one card each | They follow the live floods, one card for a place, the worst first, with **All seen**. A double click counts once |
| A calibrated gauge was "Marked as bad" | The cause `marked` has two meanings | The words name both. The row that counted such a gauge is no longer in the report |
| A plain total gave every gauge a red halo | A chosen query's rows were taken for matches | The map asks `findsMatches`, as all else does |
| Saving a mark showed nothing for 30 s, kept the last refusal, and could be sent twice. Its times were in the browser's zone | The form had no busy state, and a clock of its own | It has one, and uses the page's clock |
| A run that was stopped and resumed warned of a restore | To a store, a pause looks like a backup. The emulator had proved otherwise, and did not say | It tells the base of a resumed run. A deployment's start still leaves the notice |
| All nodes were dormant after a start, during 13 alarms | That is the state of any node that has not reported | While no node reports, the console and `status` call them unheard |
| The preview admitted grades that were out of order | It sends only the text | The editor checks the order |
| The Alarm tab lost its draft at a reload | It was kept in memory | It is kept with the other drafts |
| Tables overflowed at 1,280 px, and warnings took half a phone | Nothing could wrap or scroll | Names give way to figures, and the banner takes a quarter at most |
| A half-sized battery read 99.9% | Only the share was shown | Its size is too |

**A wrong guess.** A node was first called unheard if the base had not heard it since its start. But a second after a start 9 of 20 had answered a call, and were dormant again.

**Test.** `tests/serve/test_console_truth.py`, in Chromium. For the notice, `test_a_resumed_run_speaks_of_a_loss_only_if_there_was_one`.

**Cost.** None measured. **Seen** still holds only for one browser, and the API still says `dormant` after a start.
