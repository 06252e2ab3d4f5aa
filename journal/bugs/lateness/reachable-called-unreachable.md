# Sources whose answers stood in a queue were called unreachable

**How it showed.** In an overloaded mesh of 900 nodes, 209 reports called a node that had a route `unreachable`. So did 247 reports of saved trial 120.

**Found by.** An independent check of the promises under load.

**Cause.** The cause was `unreachable` if the base had had no way to the source at any moment since the window began. But one missed roll call or three
ignored floods take the way away, and a full queue produces both.

**Fix.** The cause rests on acknowledgements alone, which a radio sends however full its queues are. A source is `unreachable` if every fair way to it leads through
a node that a neighbour gave up since it was last heard, or if the base hears no frame at all. Otherwise it is `late`. The backlog tries each way into a silent area once,
so an area that is really cut off soon gets its true name. Questions about the past and the status page go by the same evidence.

**Test.** `tests/stories/test_causes.py::test_only_the_dead_are_called_unreachable_when_a_cloudburst_fills_every_queue`. The story after it holds the other side.

**Cost.** One ping for each node on the edge of a silent area. Until they have failed, its sources are called `late`. So is a source that was away, and is back but not yet fetched.

**Tried and failed.** Nothing. What is left is a working link that loses every try for seconds, and is the only way: nothing tells that from a dead node.
In four runs of trial 120, the word was still wrong in 0, 0, 2 and 6 of the about 1,900 reports that use it.
