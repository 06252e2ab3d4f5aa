# A consumer that followed the guide took lost reports after those that replaced them

**How it showed.** An MQTT consumer was away during a rollback of the base. It fetched the fresh reports, and then got the lost ones from the broker's queue. Ten windows that it held as complete ended as incomplete.

**Found by.** An independent tester of the clients.

**Cause.** The guide said to drop a report whose `id` had been seen. The lost ones had not been.

**Fix.** The guide says to drop a report if one of the same window is held, with the same or a higher number. Numbers rise across a loss of the store.

**Test.** None, as only words have changed. An independent consumer that follows the new rule is right after a rollback and after a wipe.

**Cost.** None.

**Tried and failed.** To drop every report with a lower number. After a wipe, the broker's queue has the only copy of some windows, and an independent check lost ten that way.
