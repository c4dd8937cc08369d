# F104: `--check` accepts one port for both listeners

**Found by** a model-run tester's reading, and confirmed by the test.

**Cause.** The check closed each listener before it opened the next.

**Fix.** It holds both, so the kernel decides which addresses overlap. It also compares the two settings, for the case in which a running node holds the port.

**Test.** `testdata/input_checks.txtar`. **Cost.** None.
