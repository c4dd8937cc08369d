# F135: a closing's status could take megabytes at any time

**Found by** the [audit of what faulty members control](liar-audit.md), by reading.

**How it showed.** A node kept each peer's last status with up to `64n` inherited locks, in a list and a map, in every epoch and without any closing.
By calculation the faulty members could fill about 13 MB at 61 members, 300 MB at 301 and over 3 GB at 1,000.

**Fix.** Only a status of epoch 1 may have locks. A member that is not sealed keeps no status that has some. It must not keep the rest of it, which would deny those locks.

**Tests.** `TestUnsealedMemberKeepsNoClaimedLocks` and `TestStatusOfALaterEpochHasNoLocks` in `epoch`.

**Cost.** A member that learns of the seal from such a status counts its sender from the next ballot on.

## During the closing of epoch 1

**How it showed.** A sealed member still kept every claim: 372 MB for the 100 faulty members of 301, measured.

**Fix.** A member keeps of a status only the highest claim of each sender, and one flag for each of its own inherited locks. That attack now takes 2.1 MB.

- A peer vouches only for its highest claim. That is stricter, and so as safe. It is also enough: once the claims have settled, the highest that any honest member has is the highest of `f+1` honest members.
  The model has chains of one lock, for which the rule is unchanged.
- A status with locks that arrived before the member knew of one of its own neither covers nor denies that lock. The next ballot repeats it.
- A proposer counts the claims before it checks one. An earlier attempt at that failed because a liar could repeat a lock, which one claim for each sender rules out.

**Tests.** `TestClaimsOfFaultyMembersTakeLittleMemoryDuringAClosing` fails without the fix. `TestStatusThatPrecedesAnInheritedLockDeniesItOnlyWithoutLocks` has the second rule,
and `TestClosingHasALockThatAllClaimAndNoneThatOnlyLiarsClaim` the progress with chains of unequal length.

**Cost.** A denial can take one more ballot.
