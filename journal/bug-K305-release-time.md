# K305: leaked retired keys chose the release time of a genuine bulletin

**Found by** a model-run check, as a recorded limit of the fix for K32.

**How it showed.** An export whose confirmation of one link was signed again with retired keys stayed valid and `Pinned`, with the forged release time.
An earlier time turns `late_release` into `before`. A member or follower that fetches such a link keeps the certificate, so its own proofs had that time too.

**Cause.** No digest, checkpoint or closing covers a confirmation, and members hold different ones. The verifiers took the time from any certificate.

**No verifier can tell these two runs apart.** In both, a faulty sender has a link stamped at T, and the next checkpoint follows at T + 60 s.

1. The link is confirmed at T + 20 ms.
2. The sender withholds it until T + 30 s. After the closing, it signs the certificate of run 1 with the retired keys.

The ready entries, checkpoints, time rounds and pins can be equal, and Ed25519 is deterministic. So the exports are equal byte for byte. Only run 1 met a cutoff at T + 1 s.

**Fix.** Neither run gets a release time. Where the verifier's own roster file shows that retired keys and `f` members make the epoch's quorum, both verifiers report none, in proofs,
exports and periods, and the verdict on a cutoff is `unproven_release`. It is the condition under which nodes distrust that epoch's certificates, now `RosterFile.IsForgeable`.
Members and followers report a release only inside evidence, and a verified subscription reports none, so the rule needs no other place.

| Option | Why not |
| --- | --- |
| Withhold `Pinned` if a release contradicts the checkpoints | It passes the marked test, whose time was an hour late. The harmful time is an earlier one, within the period. |
| Apply the rule only to pinned exports | A forger drops the pin proof, and an honest member's proof still has a certificate that it has fetched. |
| Count a certificate that has over `f` votes of current keys | One honest lock can still be outranked, so it proves no release. |
| Take the time of the pinned checkpoint that covers the link | Sound. It was dropped because an export that is complete for a cutoff ends after it. That misses earlier files and epochs: see [F601](bug-F597-F601-costs-of-traces-and-retired-keys.md). |
| Pin each member's confirmations | It would keep the honest verdicts of later epochs. It needs a leaf for each block, a path for each certificate and a new evidence format, and helps no existing file. |

**Cost.** After such a change of keys, honest evidence of the earlier epochs stays valid, confirmed and pinned, but proves no cutoff under the new roster file.
The roster file of its own epoch gives the previous verdicts, which rest on the secrecy of those keys. No format changes.

**Limits.** Keys that the verifier's file does not show as retired are assumed secret. Fewer retired keys, if leaked, can complete the prompt votes of some honest members.
That needs more than `f` faulty or leaked keys, which docs/guarantees.md excludes.

**Tests.** `TestPinnedExportHasNoReleaseThatLeakedKeysChose` and `TestVotesProveAReleaseUntilRetiredKeysCanSignThem`, each in both verifiers, and `TestPeriodHasNoReleaseOfAForgeableEpoch`.
