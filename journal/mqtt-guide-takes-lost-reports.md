# A consumer that followed the guide took lost reports after those that replaced them

**How it showed.** An MQTT consumer was away during a rollback of the base. It fetched the fresh reports, and then got the lost ones from the broker's queue. Ten windows that it held as complete ended as incomplete.

**Found by.** An independent tester of the clients.

**Cause.** The guide said to drop a report whose `id` had been seen. The lost ones had not been.

**Fix.** The guide says to drop any whose number is not above the last that was taken. Numbers rise across a loss of the store.

**Test.** None, as only words have changed. The tester's consumer is right with the new rule.

**Cost.** None.

**Tried and failed.** Nothing.
