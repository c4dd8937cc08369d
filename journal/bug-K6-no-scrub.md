# K6: damage stayed unnoticed until a read

**Found by** the project's own list of limits.

**How it showed.** A damaged record was neither repaired nor counted by the margin until somebody read it.

**Cause.** Nothing read old links.

**Fix.** For 10 ms of each second, a node reads the local links of one epoch with their certificates, from a random start. The usual repair and the margin
follow from the damage that it lists.

**Options.** A stored position needs a manifest write each second. Dropping cached pages would slow the reads of a small store, whose pass ends within seconds;
the scrub reaches its disk after an eviction or a reboot. Index runs are not scrubbed, since they hold nothing that cannot be rebuilt.

**Tests.** `TestScrubFindsDamageWithoutARead` in `internal/store`.

**Cost.** Up to 1% of a core. The time of a pass over a large history was not measured.
