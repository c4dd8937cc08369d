# F247: an open stream sends a new record before lost bulletins that have returned

**Found by** a model-run tester, who saw it once. **Fixed.**

**How it showed.** A node got the lost sequences 2 and 3 of d back, and served them. d published 11 ms later, and ten of ten open streams sent d 4 right after d 1.
The Go client then ended with a sequence gap, although the node had no gap.

**Cause.** A stream checked its count of lost bulletins only before it waited for records, which takes up to a second.

**Fix.** It also checks after each read, and discards the records of that read. It then ends, its cursor gets `cursor_invalid`, and the client resumes by its sequences.
A check between the wait and the read would leave a shorter race. The search for a cursor's sequences has the same check at its end.

**Test.** `TestOpenStreamSendsNoRecordAfterLostBulletinsReturn` in `api` fails without the fix.

**Cost.** A stream that has passed lost bulletins counts them once more for each read.
