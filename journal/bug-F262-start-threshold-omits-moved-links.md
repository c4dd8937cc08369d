# F262: the size threshold of a start from a checkpoint omits what retention has moved

**Found by** a model-run tester. With 128 MB of bulletins and a short `local_retention`, an emptied node fetched everything before it was ready. The threshold is 102 MB.

**Cause.** The peers compared the threshold with the size of the bulletins in `data_dir` alone.

**Fix.** After each pass of the retention, a store adds up the sizes of the archive files whose links it has all removed. The sum lacks a file that is partly local, and what follows a file that is still to be restored.

**Rejected.** The offset of the removed cut includes the unused ends of segments, so a small history would pass for a large one. A sum in the manifest changes the format, and existing stores lack it.

**Test.** `TestHistoryBytesIncludeMovedLinks` fails without the fix. The tester's case passes.

**Cost.** One listing and one `stat` for each moved file after a start, in the background. Until then the node states too small a size, as before.
