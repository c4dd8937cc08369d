# F116: each month's end makes nodes exceed their servers' rate limit

**Found by** a model-run tester of the fix of F23, which caused it. With `time_poll_interval = "16s"` and servers that allow a request in 15 s, the group refused three times in the month's last two minutes.

**Cause.** Polls came every 5 s there. Each `RATE` delayed the next by two intervals, and the last sample expired.

**Fix.** A sample counts for two periods, so a poll can be late instead of early. The last eight periods of a month are stretched so that one ends about 45 s before midnight. A poll is early only if the node
would otherwise have no usable sample: it started too late, lost that poll, or passed a leap second. There are at most four, `RATE` ends them, and a failure does not delay the regular poll.

**Options.** One late poll can take almost two periods, which leaves no slack. With no early polls, a leap second stops a group for up to a whole interval, which can be an hour.

**Tests.** `TestPollsAtMonthEnd` runs the real poll loop in virtual time. With `TestAlignedPollPrecedesLeapCheck` it replaces `TestPollsSurroundMonthEnd`, which demanded the extra polls.

**Cost.** None with the defaults. If the server does refuse an early poll, the source counts again at the next regular one.
