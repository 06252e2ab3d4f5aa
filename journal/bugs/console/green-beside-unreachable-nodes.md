# The tiles stayed green beside a list of unreachable nodes

**How it showed.** An area was cut off, and a storm began there. For 20 s the console said "None, proved" and "no source is missing", beside nine unreachable nodes.

**Cause.** The tiles read only reports, and a report names a node when its window is due. The base knew sooner.

**Fix.** While any node is unreachable, the tiles that would be green say "None seen" and "Cut off", with the count.

**Test.** `test_nothing_is_green_while_the_base_knows_of_an_unreachable_node`

**Cost.** A dead node keeps both tiles from green until it is retired, even a relay that no query needs.

**Tried and failed.** "Unknown" for the matches. It threw away what the newest windows had proved, for as long as one node was dead.
