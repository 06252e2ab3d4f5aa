# After a wipe, all readers got windows again that were final, some with fewer rows

**How it showed.** A reader that was caught up got a second first report if the window was of the wipe's last second, or if anybody asked for its lost rows. With a source away, that report was incomplete. So was one that replaced a stand-in when only some sources had returned.

**Found by.** An independent check of the proofs, which found them unsound for these cases.

**Cause.** Three kinds of window were reported afresh to all, where one reader or none lacked them.

**Fix.** A window that was final goes to all only once it is complete, and only to finish a stand-in.

- A final report of the last second gets a stand-in unasked, which its alarm rule judges. The run's folder now has the stand-ins.
- A request for lost rows has that window's stand-in made. It is answered from that, if the stand-in is complete and the lost report was the last word. What a revision added cannot be told, so that 404 names the stand-in.
- The operator keeps the windows of unfinished stand-ins apart from those that were open, so a second loss does not send them to all either.

**Test.** In `tests/stories/test_wiped_readers.py`: `test_a_report_of_the_last_moment_comes_again_only_for_those_that_lack_it`, `test_nor_has_it_taken_back_if_only_one_of_two_sources_returns` and the two after it.

**Cost.** What is left, below. A subscriber must ask for lost rows twice. The record of a wipe has one more part.

## What is left

A reader whose stand-in lacked two sources hears nothing more if only one returns: `stand-in-waits-for-all-sources`. Before this fix it did, and every other reader had a complete window taken back. That was the worse bug.

No base can serve both. A holds the window complete, and B holds that stand-in. Both read on to N, one of them leaves, and the source returns. One request comes, for what follows N, and it is the same whichever has left. B is owed an incomplete report, which would take rows from A.

| way round that | outcome |
|---|---|
| send the fuller report to all, but leave it out for a lost cursor that is past its window | built in `4e30e76e`, and rejected. B is served, and so is an A that stays away. One that reads on has its window taken back: `test_nor_if_it_has_read_on_to_the_same_number_as_the_reader_of_that_stand_in` |
| send it only until some A has shown itself | worked through. Any reader that was caught up is one, and so is the broker. A GET would have to commit, and a rollback would forget that |
| send it to a client that says which stand-ins it holds | worked through. It serves both, but only clients that are rewritten for it, and those can ask a question today |

The argument does not cover a reader that first comes after that return, nor an export. They get the same stand-in, since its place has one number and no number has two texts. To mend that takes several numbers for each place, which was not built.
