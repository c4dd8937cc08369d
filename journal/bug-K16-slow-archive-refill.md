# K16: a lost archive file took minutes to fetch

**Found by** a closing note of the previous round.

**How it showed.** A deleted file of 63 MB had not been fetched from one peer after 60 s.

**Cause.** The fetch was not stuck. On a busy machine, 67 MB from one peer took 8.7 s with 4 members and 25.2 s with 13. That is twice the file at the peer's
budget of 64 MiB a second divided by the members, which gives two minutes at 61. The file was fetched once for its plan and again for its content.

**Fix.** The links of the first pass are kept for the second. With 13 members the file took 12.7 s. Each figure is one run.

**Options.** The first guess was that a fetch for one sender makes the peer decode each segment once per sender. Asking for all senders together changed nothing
(25.3 s), and was dropped. The budget stays, since it bounds what a liar can take, and every peer has its own.

**Tests.** `TestLostFilesTakeLittleMoreThanTheirOwnLinks` in `internal/store`. Without the fix the peer supplies 334 links for 148 lost ones, and it fails.

**Cost.** A refill holds one file's links in memory.
