# One passing failure of a chat or SMS service cut its digest short

**How it showed.** Sixteen gauges flooded, and a chat service answered 503 once. Seven of them were never named, and nothing said so.

**Found by.** An independent check, on the real programs.

**Cause.** Since [another fix](slow-mail-server-gets-one-mail-for-ever.md), any failure of a long digest was taken for "too long", and it was sent again cut short.

**Fix.** That guess is gone. A digest that is longer than its service allows is sent in parts, and counts as taken only if all are. A further try goes on from the part that was refused: at first all came again, and an independent check showed that a service which limits its rate then got the first parts for ever. An address that sets `overflow` itself keeps that.

**Test.** `test_a_service_that_takes_two_parts_at_a_time_gets_the_whole_digest_once`. The older test of a small service now wants the last words too.

**Cost.** A digest of 20 alarms is about 15 text messages. A later alarm waits for them all.
