# F342: the probe of an outdated `peer_address` uses up the successor check

**Found by** a model-run tester. The applier's `peer_address` for two members accepted connections and never answered. The successor moved both and
rotated their keys. With a `timeout` of 3 s, `POST /v1/roster` got 503 `no_quorum`, although both answered at their new addresses.

**Cause.** The probe of the successor's address followed that of `peer_address`, with an expired context.

**Fix.** Another probe of the successor's address starts at once. If the context expires, its key statement counts for a host that stays.

**Open for a new host.** The early answer is not used for one. The check has no connection that would show that it has stopped since,
so that would trade a refusal for a wider window of K21. `roster apply`, or a longer `timeout`, avoids the refusal.

**Tests.** `TestMoveOfMembersWhosePeerAddressNeverAnswers` in `node` fails without the fix, and the tester's script now passes.
`TestNewHostOfAMemberWhosePeerAddressNeverAnswers` marks the remainder, and checks that a longer timeout succeeds.

**Cost.** One more connection for each member that gets a new key and an address other than its `peer_address`.
A model-run tester showed that the fix also adds a path to K21: if such members restart without their next key during a short check, their earlier statement counts, and the group stops until they have it.
The fix stays, since the check used to refuse the healthy case too.

**Closed** by the [address book](addresses.md), which replaces the rules above. The test is `TestNewHostOfAMemberWhosePeerAddressNeverAnswers` in `node`.
