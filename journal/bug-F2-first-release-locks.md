# F2: an upgrade and a roster change lose an acknowledged bulletin

**Found by** an independent model-run check. Three of four members upgraded and changed the roster. The fourth, the last relay, had acknowledged a bulletin whose sequence was then reused.
Without the change, a ready node answered 404 for it for some seconds.

**Cause.** The first release delivered on a ready certificate, which one node may hold alone. The others have only a ready lock, which neither a closing nor the lag poll covered.

**Fix.** A node that converts a directory of format 3 creates the file `inherited-locks`, and removes it once the locks of its rejoin are settled. Until then:

- It *claims* its ready locks in the closing, stores their links in that file, and prepares no closing that omits one. A head that `f+1` members claim needs no certificate.
- It drops a claim that `f+1` members deny. Every rejoin restores a lock with a ready certificate, so one honest denial proves that nobody has delivered it.
  Each lock thus ends with `f+1` honest claims or with none, and no ballot waits for the sender.
- A proposal with a prepare certificate no longer needs its heads on the voter's disk, since the claims behind it may be gone.
- A read of such a bulletin gets 503. All searches wait for it, for at most 15 block lifetimes, because a faulty sender can keep a lock unsettled until the next roster change.
  After that they omitted it at first. Now a search or export that may select it, by sender, time and sequence, gets 503, or is partial with `allow_stale`.
  The lock's sender, its holder or a roster change ends that. Serving the lock would be wrong if nobody has delivered it.

**Options and wrong guesses.**

| Option | Why not |
| --- | --- |
| Seal only once the locks are certified | A sender that has raised its promise and stopped blocks that for good. |
| Exchange the locks, and exclude them by proofs | Any liar could start n² transfers of chains in each closing. |
| Let only the proposer count denials | Liars that deny to the proposer alone fail every ballot. A member that drops its claim becomes an honest denial, which ends that. |
| Claim the locks of every rejoin, without a file | Groups that never ran the first release would get heads that one honest disk holds. |

The model refuted the first rule in 15 steps: a claim that got certified after the seal was no longer covered. It now raises the sealed height.

**Tests.** `afterUpgrade` in `model/closing`, with six mutations; `TestClosingHasALockThatAllClaimAndNoneThatOnlyLiarsClaim` in `epoch`; `inherited_locks_test.go` in `node`;
`TestAnswerThatMayOmitAnUnsettledLockIsNeverComplete` in `api`.

**What remains.** A member that loses its disk before the locks are settled denies them, and so counts among the `f`. So does one with a proof that the sender forked. Directories that the second release
has converted have no such file.

An honest sender leaves an unsettled lock too, if it crashes with a batch in progress, sends its next opening entry, and crashes again. The voters have then promised the new incarnation. That ends when the sender runs again.
The other members cannot tell it from a faulty sender, or the lock from one that an absent member has delivered. Only an agreement settles it, and the closing is the only one that exists; a second kind was not attempted.
`TestUnfilteredSearchIsServedWithoutTheSenderOfAnInheritedLock` in `node` is expected to fail.

**Cost.** A new list in the closing's status message. Complete answers wait after an upgrade until the locks are certified. A sender that was faulty before the upgrade can keep unfiltered searches at 503 until the roster changes.

**Closed** by the [upgrade to two phases](two-phase-closing.md), which closes the epoch before any node is live, and has replaced the claims and denials.
