# F73: an export makes a private file public

**Found by** an independent model-run check: an export over a file of mode 0600 left 0644.

**Cause.** The temporary file had the default mode.

**Fix.** It is private while it is written, and then gets the old file's mode, owner and group. If the group cannot be kept, the group gets no access. Cursor files use the same code.

**Test.** `TestReplacedFileKeepsItsMode`. **Cost.** None.
