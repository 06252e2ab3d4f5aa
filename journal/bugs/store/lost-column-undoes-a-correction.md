# A lost change of a column undid a later correction

**How it showed.** A gauge was put in the wrong catchment, and the base was restored. The correction was answered "like that already", and the mistake came back with the gateway.

**Found by.** An independent check.

**Cause.** [The note of a word that changes nothing](lost-move-undoes-a-later-move.md) covered only places. And such a word returned before the base asked whether it might lack changes.

**Fix.** The note covers columns and a battery's joules too, and a mere repeat leaves none. A base that waits for its gateways refuses every move, whatever it would change. It now refuses a new sensor table too, which could have hidden a lost one of the same name.

**Test.** `tests/service/test_returning_fleet.py::test_a_correction_overrules_a_lost_change_though_the_store_is_like_that_already`, and the one after it

**Cost.** Those two wait for a gateway.
