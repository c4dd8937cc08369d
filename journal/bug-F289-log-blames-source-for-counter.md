# F289: the synchronization log's report blames a correct source for a bad counter

**Found by** a model-run tester, as a regression of F220's fix. **Fixed.**

**How it showed.** One counter was slightly outside its bound for 120 s. The report counted 11 of 13 readings of its correct source under "Disagrees", although each overlapped its round.

**Cause.** Since F220 such a counter keeps its source suspect, and the verifier counted every suspect reading as disagreeing.

**Fix.** A reading that reports a bad counter is judged by its interval alone. The file and its validity are unchanged.

**Test.** `TestSyncLogDoesNotAttributeBadCounterToSource` failed before.

**Cost.** None. A suspect reading of a node that has not blamed its counter, as in F287, still counts as disagreeing.
