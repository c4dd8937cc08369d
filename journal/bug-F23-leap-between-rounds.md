# F23: a leap second is missed unless a round falls within its announcement

**Found by** an independent model-run check, with sources that announce for 59 s. With `max_round_age = "1h"` the group served time 1 s off. After a partition
that covered the announcement, all sources were suspect for good.

**Cause.** No announcement seen counted as no leap second.

**Fix.** The default is reversed. Each month's end may have a leap second until a round in its last 30 s rules it out, and nodes schedule such a round 15 s before midnight.
A node without one refuses around midnight and widens its reference by 1 s, as for an announced leap. A sample from more than 55 s before midnight cannot take
part in that round, so polls come at least every 5 s there, whatever the interval.

**Option.** Open a round when the node's own source announces. That fails for a node whose source misses the leap, which is within the fault bound, and for the partition.

**Tests.** `TestLeapSecondBetweenRounds` and `TestSampleFromBeforeAnnouncementDoesNotRuleOutLeapSecond`.

**Cost.** None with the default settings, whose regular rounds do the check. A node that had no round in the month's last 30 s refuses for up to 2.5 s more,
and cannot detect a common jump of up to 1 s during that outage. A correct source must announce 55 s ahead.

**Later.** The extra polls caused [F116](bug-F116-month-end-exceeds-rate-limit.md), and the widened reference [F113](bug-F113-month-end-accepts-jump.md). Both are replaced.
