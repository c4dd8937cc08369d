# F301: an outcome stops at an unproven match

**Found by** a model-run tester. A client published an id again that a restore had lost. Its node then started from a checkpoint, and fetched the discarded bulletin with that id from a left-out member.
`/v1/outcome` answered `dropped`, while the node served the new bulletin.

**Cause.** The fix of F282 read only the first match, and took an unproven one for no match at all.

**Fix.** The search continues after an unproven match, also in later epochs. A publish already searched above the base first.

**Test.** `TestOutcomeIsFoundAfterAnUnprovenMatch` in `internal/api` fails without the fix.

**Cost.** One more query for each unproven match.
