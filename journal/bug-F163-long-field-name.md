# F163: a long field name took 14 times its size in memory

**Found by** a model-run tester, as a lead: two malformed batches with a name of 14 MB took 247 MiB.

**Cause.** The JSON decoder copies a name several times into the path of its error. One such batch allocated 208 MB.

**Fix.** A request of 1 MiB or more is first scanned, without copies, for a name that is longer than any valid one.

**Test.** `TestLongFieldNameIsRefusedWithoutACopy` in `internal/api`.

**Cost.** One more pass over such a request.
