# F871: a stream of links loops without a wait while the shared memory is full

Found by a tester of the fix of [F745](bug-F745-limits-of-clients-add-up.md), on four real nodes.

**How it showed.** Two uploads of 16 MiB and 73 streams filled the shared memory, and 16 readers of `/v1/evidence/links?stream=true` asked for bulletins of 250 kB, 12 of them slowly.
In 5 s they got 1,699 and 1,685 empty frames, and the node used 3.3 and 3.6 s of processor time. Before that fix, or without the uploads, it was 20 frames and 0.5 s.

**Cause.** After a refusal of its frame, the stream writes an empty one and reads the links again. It relied on the pool's wait of 1 s, and the budget refuses at once.

**Fix.** The stream waits for the rest of that second. The same load gave 74 empty frames and 0.5 s.

**Test.** `TestStreamOfLinksWaitsBetweenRefusalsOfSharedMemory` counted 998 frames before.
