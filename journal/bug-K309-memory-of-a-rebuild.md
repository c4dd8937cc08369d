# K309: a rebuild needed 8 bytes for each moved link

**Found** by a model's reading of the code, and calculated: 600 MB for each day of 100 million bulletins after the first damaged row.

**Cause.** Only predecessor digests prove a link without a row. They lead down from the heads, and the rebuild scans up, so it kept a digest prefix for every link between.

**Fix.** It keeps the prefixes of one window of 2^20 links, and up to 64 marks with each sender's expected digest. The next window is traced from the nearest mark, which adds finer marks.
That is 8 MiB, and 64 marks for each factor of 64 in the history. A mark has 48 bytes for each member.

**Cost.** One damaged row needs one pass down, as before. With all rows lost, up to 67 million links need two, and up to 4 billion three.

| Option | Why not |
| --- | --- |
| Prefixes only for damaged rows | Lost rows files damage all. |
| A temporary file | It needs space, cleanup after a crash, and a check of its own for damage. |

**Test.** `TestAncestryMemoryDoesNotGrowWithTheRemovedLinks` now erases all rows, proves each link through two levels of marks, and bounds the window and the marks. It has small windows, like all tests of a rebuild.
