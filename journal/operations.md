# What an operator sees, and what can stop a node

Outside checks of f8b9345 found that the status, the metrics and the web page reported health that they had not established, and that
ordinary events around a node stopped it or left a revoked token valid (A9, B4, B6 to B8, B12, B13 and part C). The tests named below fail on
f8b9345. Timings are single runs on a shared 32-core machine under other load.

## The fault margin (A9)

Two of seven members had full disks, and a third reported "2 of 2, no problems". The margin counted only what a node observes itself:
connections and signed time readings. A member that cannot write keeps both. No test asked a *different* node about a failed disk.

| Option | Result |
| --- | --- |
| Infer it from who signs certificates | Rejected by reading. A certificate has only the first `q` votes, and an idle group has none, so a healthy slow member looks failed. |
| Ask all peers on each status request | Rejected. `n` messages for each scrape, and the status would wait for the slowest peer. |
| **Each member's own state in four spare bits of the heartbeat** | Chosen. No new message type, and no bytes in a small group. A large group's idle connections carry no heartbeat, so a change costs `n` frames of 13 bytes, at most once a tick. |

A liar can report any state. That lowers the margin by at most its own 1, as disconnecting would, and no protocol decision reads the state.
A member that claims to vote and does not is still counted, and the manual says so.

Counting every member that does not serve is wrong once the group stops: with 3 of 7 down, the other four lose their quorum, and the status would ask for 5 repairs
where 1 is enough. States that can be consequences (no quorum, no time, catching up) therefore count only up to `f+1`.

With 103 nodes of `quorate dev`, and `prlimit --fsize=0` on two, a third named both 0.4 s after the next publish (32 of 34).
Test: `TestFaultMarginExcludesMembersThatCannotVote`. Not solved: above 100 members, a frozen host on an idle connection is noticed only by the next probe.

## Tokens (B4, B6)

The reloader kept the last valid content of an invalid file, to survive the middle of an edit. For a certificate that is right. For tokens it made
three natural ways to revoke one do nothing, and a test asserted that behavior. A node now accepts the valid lines of the file as it is.

- A grace period for an invalid file would be a timer, and a time in which a revoked token works. Without one, a request that meets an editor's truncate-then-write gets one 401. `quorate token` replaces the file atomically.
- Refusing a whole file for one bad line would let a typo stop all publishers, and revokes nothing more. Only that line is refused.
- Entropy cannot be measured from one token. The rule is 16 characters, 6 distinct. A random token of 32 hex digits fails it with a probability below 1e-12.
- A start still refuses an invalid file. The status says so while the node runs.

Tests: `TestRevocationFailsClosed`, `TestCommentsAndWeakTokensGrantNothing`, `TestPlaintextAPIIsLimitedToLoopback`.

## Logs and restarts (B7, B8)

`slog` wrote to standard error on the caller's goroutine, in places under the engine's mutex. `O_NONBLOCK` would change the open file
that the shell or supervisor shares, and tears lines. One goroutine now writes from a bounded queue, and whole lines are dropped and counted.
The node's last error takes the same path, or a failed start would hang on a full pipe. A panic's trace is written by the runtime, and still blocks on one.

Go exits with 2 after a panic, the code that the unit took for bad settings. `debug.SetTraceback("crash")` would turn that into SIGABRT, but its core dump
holds the node key. Another exit code for settings would change documented behavior. The unit now restarts after every exit, which also
recovers from a late mount. The cost is a log line every 2 s while the settings are wrong. The unit was checked with `systemd-analyze verify`, and not run under systemd.

Tests: `TestLogReaderAndHangupDoNotStopNode`, `TestStalledLogReaderLosesOnlyCountedWholeLines` (of the new writer), `TestUnitRestartsCrashedNode`.

## Alerts (B12)

`totals=true` dropped every series with a member label, and three alerts use those. It now drops only the healthy values, so the size
follows the number of faults and one set of rules serves both forms. Prometheus 2.42, with the manual's TLS and totals settings, raised
the alerts for an unreachable peer, a duplicate key, the margin and the certificate on seven real nodes.

## The data directory (B13)

- `--check` read no data directory. It now reads the manifest, tests the lock with `F_GETLK`, and checks permissions and addresses. Opening the store would be simpler, but it writes, and the runbook checks beside a running node.
- Reads found a missing archive file, and nothing else did. The status now compares each segment's size with what was written. At a start, a short segment triggers the existing index rebuild, which lists the lost links durably. Repairs are appended elsewhere, so the old segment would stay short and trigger a rebuild at every start: the rebuild pads it with a hole.
- The documented service from an unwritable disk was tested only with injected write errors, which the lock bypasses. On a real read-only mount, creating `LOCK` fails first, and segments were opened for writing even to read. Both are handled, and checked on a remounted tmpfs.

Tests: `data_directory.txtar`, `TestMissingArchiveFileIsReportedWithoutARead`, `TestReadOnlyFileSystemServesReadsUntilRemount`.

## The web page's feed

The feed read `/v1/stream`. That caused two defects: its `live` flag was as old as the browser's backlog, and each tab held one of the six connections that a browser allows for a host.

| Option | Result |
| --- | --- |
| Close the stream in hidden tabs | Six visible windows still starve. |
| Share one stream between tabs | Web Locks need a secure context, and tabs can hold different tokens. |
| A short stream with `after=` for each poll | An idle sender's old position makes the node scan the history. |
| **Follow the sequences in the status, and get the newest records** | Chosen. It replaces both the stream and the backfill. A poll costs one request for each sender with news, plus about 100 at most, whatever the rate. |

The feed now lags by up to a second. "Live" means that the list reflects a status requested within 5 s. With 60,001 bulletins of four senders,
sign-in to a full list took 0.6 s. Tests: `TestEightTabsStayLive`, `TestFeedIsLiveOnlyWithTheNewestBulletins`, `TestSearchSaysZeroResultsOnlyIfCurrent`.
