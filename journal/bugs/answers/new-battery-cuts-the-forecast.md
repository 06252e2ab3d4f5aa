# A new battery cut a relay's forecast

**How it showed.** Recording a new battery took 14 to 56% off the days left of a relay that did the same work as before.

**Cause.** One account stood for two things: how fast a node spends, and how much its battery has left. A new battery cleared both. The rate then came from
the planner's estimate over as little as a minute, with the margin of 1.4 for what no gauge has borne out.

**Fix.** The rate goes on across batteries, and only the level begins again. A relay with 458 to 472 days now has 455 after the change, which itself costs it some frames.

Two more faults of that kind went with it. Every restart, and every change of the fleet, forgot what the gauges had borne out, so all forecasts took the margin until their next gauge.
And a battery is fitted before anyone records it: its gauge then shows a huge surplus, which was booked as negative use of the radio. Clearing the account used to hide that.
A surplus of over 50 J now moves only the level.

**Test.** The last three tests of `tests/base/health/test_batteries.py`

**Cost.** Three more numbers for each node in a round's checkpoint. The weeks in which a node lay flat still count in its rate, as any outage does, so that forecast is a little high.
