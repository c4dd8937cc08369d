# F164: a replaced file lost its ACL

**Found by** a model-run tester, as a lead from reading `replaceFile`.

**How it showed.** After `export --output`, a save of the cursor file or `roster set-address`, the users that the ACL had named lost their access, and the file's group gained it.

**Cause.** Only the mode was copied, whose group bits are the mask of an ACL. The new file could also inherit an ACL from its directory that the old one lacked.

**Fix.** Both functions that replace a file copy its access ACL, or remove an inherited one.

**Test.** `TestReplacedFileKeepsItsACL` in `cmd/quorate`.

**Cost.** None.
