# F645: a relative start counts from the host's clock although a fallback has trusted time

**Found** by a tester, on real processes.

**How it showed.** `subscribe --from-time -90s` had a follower as its first `--url` and a member as its second, on a host whose clock was 10 minutes ahead.
It printed a notice about the host's clock, and none of two halts. `--cursor-file` keeps such a time as a filter. With the URLs in the other order, it printed both.

**Cause.** The loop over the nodes ended at the first result without an error, and the use of the host's clock after `time_unavailable` was such a result.
A follower always gives that code, and so does a member that has just started or is cut off.

**Fix.** `readTrustedTime` asks each node until one has trusted time. Only if none has, the host's clock counts, with the notice, as before.

**Cost.** A silent fallback delays the start at a follower by up to 15 s. Relative times count from before that wait.

**Not changed.** If only followers are listed, relative times still count from the host's clock, with the notice. `--roster` takes a quorum's time there.

**Test.** `TestRelativeStartOfAFeedCountsFromAFallbackWithTrustedTime`.
