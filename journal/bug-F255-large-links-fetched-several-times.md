# F255: on a slow downlink a catch-up fetches large bulletins several times

**Found by** a model-run tester. One of 13 members, at 400 kB/s, lacked 8 MB in bodies of 256 KiB. It received over three times that, and refused most requests for the time meanwhile.

**Cause.** After 30 ms without a reply the member asked the next peer, until it had asked all. A reply has at least one link, so the smaller size saved nothing. The timeout grew by an eighth
with each reply that advanced a chain, and not at all once the copies delayed each other beyond the 5 s after which a fetch expires.

**Fix.**

- The timeout rises at once to twice the time of a reply that advanced a chain. It remains at most twice what `f+1` peers have taken. Outstanding and expired fetches counted for that until [F294](bug-F294-outdated-reply-time-delays-fetches.md).
- The least timeout doubles with each unanswered fetch, up to 5 s. That requires due claims of more than `2f` peers and a random choice among them, so that faulty peers alone cause no backoff.
- A peer whose reply took over a second is not preferred. Late faulty peers could otherwise be the only ones that are asked, and the others' long times would never be renewed.

| Case | Before | After |
| --- | --- | --- |
| The tester's case, one run each | Ready after 71 s and 28 MB, with time in 17% of the requests | 33 s, 12 MB and 93% |
| 100 MB on unlimited links, three runs each | 3.0, 2.5 and 2.3 s | 2.7, 2.3 and 2.3 s |
| Simulated, 60 links of 256 KiB at 400 kB/s, 4 members | 3.0 copies of each | 1.2 |
| The same with 13 and 61 members | 15 and 2 links after 2 min | All, in 1.2 and 1.6 copies |

**Option not taken.** At most `f+1` outstanding fetches. That would still be 21 copies with 61 members.

**Tests.** `TestCatchUpOfLargeLinksOverSlowDownlinkFetchesFewDuplicates` in `sim`, and `retry_timeout_test.go` in `catchup`.
Three new tests in `fetch_queue_test.go` catch mutants of F230's fix that the same tester had reported.

**Cost.** After slow replies, a silent peer delays the next fetch for longer: by twice their time, and at most 5 s. Several silent peers in a row cost more than before.

**Not changed.** A member does not know its downlink before the first reply. In one traced run it asked eight peers by then, and their replies interrupted its time for about 5 s.
