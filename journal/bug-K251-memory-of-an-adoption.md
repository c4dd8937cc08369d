# K251: an adoption exceeds 256 MiB on a starved host

**Found by** `go -C bench run ./cmd/history --bulletins 10000000 --only adoption`, at the lowest priority and a load average of up to 650.
Three runs took 18, 42 and 65 s. The peak RSS was 178, 238 and 592 MiB, and highest in the slowest run. [The variants](archive-adoption.md) have the earlier figures.

`TestAdoptionFitsTheMemoryLimit` runs that benchmark. Its default history is small; `-adopted-bulletins 10000000` selects the size at which the bug occurred.

**Cause.** The collector falls behind. With 32 Go threads on 6 busy cores, `GODEBUG=gctrace=1` showed the heap growing from 176 to 274 MB within one collection whose goal was 137 MB.
Five files had about 120 MB live, and allocated about 1 GB a second. What is allocated during a collection counts as live, so the soft limit rose too.

**Fix.** Each reader calls `waitForMemory` about once for each segment. Above 144 MiB of heap, that runs a collection and blocks all readers. Three files are read at once, in place of five.

| 10 million bulletins, with 32 threads on those cores, at a load average of 100 to 145 | Time | Peak RSS |
| --- | --- | --- |
| Five files, unpaced | 83 s | 315 MiB |
| Five files, paced at 160 MiB. The ten readers allocate 90 MB before their next call. | 101 s | 301 MiB |
| Four files, paced at 128 MiB with two collections each time | Over 150 s | 197 MB of heap |
| Three files, paced at 144 MiB | 97 s | 227 MiB |

**Cost.** On all 32 cores at a load average of about 100, single runs took 27 s with 224 MiB before, and 46 s with 186 MiB after. A host with up to 6 cores read at most three files anyway. No run had a load average of 650.

**Tests.** `TestGarbageLimiterBoundsTheHeapWithoutTheCollector`. `TestAdoptionFitsTheMemoryLimit` now fails above the limit.
