# After a wipe, the hellos took the air that windows needed

**How it showed.** Hard seeds 5300116 and 5300028 each had four late window ends, just after the base had lost its store.

**Found by.** Tracing the [four late seeds](waves-lost-on-crowded-links.md) of 19.

**Cause.** The roll call spreads 900 hellos over two and a half minutes, whatever else goes on. In the late minutes they were often 20 to 45% of the frames around the base.
Each queue serves evidence first, but the channel does not choose between nodes.

**Fix.** After the warm-up, a replay puts off by 30 s the hellos that are still to come. The base sends one, up to four times, when a window still lacks over 50 reachable sources after a quarter of its deadline.

| late window ends, one run each | before | after |
|---|---|---|
| 5300116 | 4 | 0 |
| 5300028 | 4 | 2 |
| 4000171 | 13 | 11 |

The last two were run on a draft with the same rule. Three runs do not rule out luck.

**Test.** `tests/stories/test_hellos.py`. 5300116 is not saved, as it takes over four minutes.

**Cost.** The roll call can last two minutes longer, and 30 s more for each further replay. Until it ends, routes rest on the map, and no tree is mended.

## What is left

None of these is mended, and none is shown to be beyond every engine.

| seed | what happens | what the trace shows |
|---|---|---|
| 5300028 | A mass failure comes 13 s after the base's return | The batches of some 170 sources are missing, and are fetched one by one. Without hellos, those routes keep breaking |
| 5300132 | A large partition ends, and a roll call is under way | Batches of the rounds to 1500 and 1530 s, 2.7 KB in two of the samples, go before that to 1560 s. Those windows could have named the district, but relays know no excuses. Meanwhile the base asks for batches that are only queued |
| 5300155 | A partition ends in a cloudburst, and most of the mesh hangs on one link | Its queue grows from 2.5 to 7.7 KB in a minute. The air there carries about 30 frames a second, and answers to requests take about as many as batches. So the base's own requests keep the wave out |
| 4000171 | A wipe, in harsh air, with most of the mesh behind one relay | Batches grow too old in that relay's queue. Parked copies keep trying dead neighbours, which is 15 to 30% of the frames there |

The middle two point to one mend, which is untried: ask for nothing through a neighbour whose queue is long. The base does not know its length.
