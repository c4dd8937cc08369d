# F584, partly open: a restore ignores the replacement of a damaged archive file

Found by a model-run check, on real processes.

**How it showed.** A restored node logs that it does not use a damaged archive file, while the group awaits another member. The operator replaces the file by an intact copy.
The last member starts 15 s later, and the group declares that file's bulletins lost. A restart of the node after the replacement keeps them.

**Cause.** A process remembers its verdicts although the files can change: `searchedLinks` by link, and `importedFiles` and `refusedFiles` by name.

**Fix.** A search records the change time of each invalid file. While the store has damage, a change of one of those clears `searchedLinks`, so the search repeats.
Verifying such files again would cover a bucket too, but would read them in each round of the repair loop.

**Cost.** One `stat` for each invalid file in each round of the repair loop, while the store has damage.

**Open.** A damaged newest file leaves no hole to search for. It needs a second import, which the current epoch runs only before its engine starts.
By reading, the same loss remains for an object of a bucket, which has no change time, and for a copy under another name.

**Tests.** `TestRestoreUsesTheReplacementOfADamagedFile`, and `TestRestoreUsesTheReplacementOfADamagedNewestFile`, which is marked as expected to fail.
