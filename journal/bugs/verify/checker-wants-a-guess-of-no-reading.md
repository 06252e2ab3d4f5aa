# The combinations' checker wanted a gauge in `no_reading` of which the base could know nothing

**How it showed.** Seed 70686: a complete total did not list gauge 3, whose sensor had stopped for the whole window.

**Found by.** A run of fresh seeds.

**Cause.** The checker took a complete total to have each gauge's word for all its window. But this gauge's threshold was empty, so no reading of it could count. And it had crashed in the window's last 13 s, and slept past its end.
A crash looks just like a flash that was put back, which may have held readings, so P2 forbids listing it. The product was suspected first, and the seed was played in parts:

| played | the report |
|---|---|
| as drawn, or with only the crash, or only the sleep | complete, and does not list it |
| with neither | complete, and lists it |
| with its threshold | incomplete, and names it with a gap |

**Fix.** Only a gauge with no threshold in that report's table is let off, and only if it rebooted near the window or was away as it was reported. If it rebooted inside the window, it now must not be listed. Every other gauge is checked as before.

**Test.** `tests/stories/test_combinations.py` has the seed.

**Cost.** None.

**Tried and failed.** Nothing.
