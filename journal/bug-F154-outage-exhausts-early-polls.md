# F154: a source outage before a month's end stops time until the next regular poll

**Found by** a model-run tester of the fix of [F116](bug-F116-month-end-exceeds-rate-limit.md), which caused it. With `time_poll_interval = "128s"`, two of four sources were silent
from 23:59:10 to 23:59:42. The group refused until 00:00:58.

**Cause.** The four early polls were 5 s apart, and an unanswered one counted. The month's end had voided the last sample.

**Fix.** Only an early poll that gives a sample counts. From the fourth failure in a row on, the delay doubles. `RATE` and `DENY` still end the early polls.

**Option.** Retrying every 5 s would send 720 requests in an interval of an hour to a server that may be dropping them for their rate.

**Tests.** `TestUnansweredPollsAtMonthEnd`. `TestPollsAtMonthEnd` also gained a deleted leap second.

**Cost.** A silent server gets up to 12 early requests in an interval of an hour, instead of four. After an outage, the next poll can be about as far away as the outage was long.
