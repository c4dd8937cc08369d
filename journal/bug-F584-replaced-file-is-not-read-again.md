# F584, open: a restore ignores the replacement of a damaged archive file

Found by a model-run check, on real processes.

**How it shows.** A restored node logs that it does not use a damaged archive file, while the group awaits another member. The operator replaces the file by an intact copy.
The last member starts 15 s later, and the group declares that file's bulletins lost. A restart of the node after the replacement keeps them.

**Cause.** A process remembers its verdicts although the files can change: `searchedLinks` by link, and `importedFiles` and `refusedFiles` by name.

**Attempt.** Clearing `searchedLinks` after the replacement makes the test pass. A fix must notice the replacement, for example by the change time of each invalid file.
By reading, a damaged newest file also needs a second import, which the current epoch runs only before its engine starts.

**Test.** `TestRestoreUsesTheReplacementOfADamagedFile`, marked as expected to fail.
