# Release times and cutoff reports

## Problem

A faulty sender can get several bulletins stamped before a cutoff, and complete only those that suit it afterwards. f8b9345 answered
with a release time, the stamp of the ready votes. An outside check broke that in two ways (findings A2 and A3):

- A sender that relays its own block collects the ready certificate and shows it to nobody. Handed out 130 s later, it gave every proof a
  release 130 s before any honest node had it.
- The cutoff report of an export never looked at the release. It said "Before: 3" for bulletins released 130 s late.

The wrong guess was that a voted ready entry is out of the sender's hands. It is not, since a higher opening entry can still discard it.
The tests built honest certificates and checked only that the release followed the interval.

## Source of the time

| Option | Result |
| --- | --- |
| Ready votes | False, as above. A ready certificate now gives no release in any version, so version 1 files lose the claim. |
| The exporter's own delivery time | Not built. An auditor would have to trust one member. |
| Confirming votes | Chosen. An honest voter confirms only a link that it holds certified, and it spreads such a link. Among the `f+1` smallest times one is honest. |

A proof keeps exactly a quorum of votes. It used to keep the first by member index, which could give a later time than the same node's export. It now keeps those with the smallest times.

## What is prompt

| Rule | Result |
| --- | --- |
| `release ≤ cutoff` | Every honest bulletin stamped in the last cycles before the cutoff looks like an attack, and that is when firms publish. |
| `release ≤ latest + tolerance` | A bulletin that an outage delayed at noon would be late for a cutoff at 16:00, although no choice was left by then. |
| `release ≤ cutoff + tolerance` | A sender could stamp at leisure, hours ahead, and still decide after the cutoff. |
| `release ≤ max(cutoff, latest + tolerance)` | Chosen. A sender can decide at most `tolerance` after the cutoff, and only for a stamp that is as recent. |

The tolerance is the roster's `block_lifetime`. All members signed it, it grows with the group, and both verifiers read it from the same file. A flag would let two auditors get
two verdicts from one file. The rows carry the release time for anyone with a stricter rule.

On `quorate dev --nodes 7` with 42 closed-loop publishers for 10 s, the release time followed `latest` by 8.1 ms at the median, 19.2 ms at p99 and 36.3 ms at
most, against a tolerance of 2 s. All 4,764 bulletins had a release time in the exports of three members. This is one run, on a shared 32-core AMD EPYC with other tests running.

The names avoid "before", so that no script or reader takes `late_release` for a pass. The time is an upper bound, so the report does not call it misbehavior.

## Ancestors in a stream

A link may have no certificate of its own, and f8b9345's export then gave no release. That would now list honest bulletins as unproven.
Buffering bulletins until a successor's certificate arrives lets a faulty exporter choose the verifier's memory. Instead, a certificate covers its ancestors within one segment, and the writer
extends a segment, from 1 MiB to at most 7.5 MiB, until each sender's last link has a certificate, and moves a run that does not fit to the next. Past that limit the export stays valid and the releases are unproven.

Only the first certificate counts. Otherwise history from before the upgrade would take the time of the first confirmation after it, and look late where nothing is known.

## Versions

Signed bytes are unchanged, and only the two documents have version 2. Two old vectors used 2 as their example of an unknown version. They are still
refused, now as invalid; every other old vector keeps its verdict. The new example is 99.

## Peers and files of f8b9345

With only a new ALPN name, the old node logs `client requested unsupported application protocols (["quorate/2"])`, which does not say what to do. That message
is the only text of ours that reaches its log, so the advice to upgrade is offered as a second name.

The compatibility tests read two whole groups that f8b9345 wrote. With `xz` at its default window they took 1.35 and 1.51 MB, and with `-9`, which spans the nodes' shared signatures, 0.56 and 0.63 MB.

## Rules and limits in detail

As built at `dea746a49`.

### Release times

A supplier can omit or replace the certificates in a valid chain, which would make [timely bulletins](../docs/auditing.md#cutoffs) late or unproven. So if a link has no prompt release time,
or its certificate is more than a window away, the node asks its peers for earlier confirmations: one peer first, and then all reachable ones, up to 100.
It keeps the earliest, and asks again until `n-f-1` peers have answered (50 above 100 members).
A run without certificates that exceeds one message is downloaded in fragments, once `f+1` peers offer one of that size.

Links of the current epoch are delivered first and reviewed in the background, so a proof can gain an earlier release time just after a catch-up. An improved link is stored a second time.
A period is copied to `archive_dir` only after its review. A node reviews the files of the second release once, and writes one again if a peer has earlier release times.
