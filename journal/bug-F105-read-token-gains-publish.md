# F105: a read token gains the publish role

**Found by** a model-run tester's reading, and confirmed by the test. A token of both files may only read, but could publish once the read file became unreadable or public.

**Cause.** An invalid read file has no tokens to subtract from the other file's.

**Fix.** While either file is invalid, no token may publish that was a read token since both were last valid. Refusing all publishes would let a broken read file stop the firm's bulletins.

**Test.** `TestTokenOfBothFilesNeverGainsThePublishRole`. **Cost.** A token that moves to `token_file` can publish only once both files are valid.
