# K251: an adoption exceeds 256 MiB on a starved host

**Found by** `go -C bench run ./cmd/history --bulletins 10000000 --only adoption`, at the lowest priority and a load average of up to 650.
Three runs took 18, 42 and 65 s. The peak RSS was 178, 238 and 592 MiB, and highest in the slowest run. [The variants](archive-adoption.md) have the earlier figures.

`TestAdoptionFitsTheMemoryLimit` runs that benchmark. Its default history is small; `-adopted-bulletins 10000000` selects the size at which the bug occurred.

**Cause.** Not established: no heap profile of such a run exists. Five files take about 125 MB. The suspicion is that the collector falls behind while `AddProcessors` lifts the thread limit.
What is allocated during a collection counts as live, and the soft limit follows the live heap, so one late collection would raise the limit of the next.

**Next step.** Compare `GODEBUG=gctrace=1` with and without `GOMAXPROCS=4`, which disables `AddProcessors`, under the same load.
