# F107: an export separates links from their certificate

**Found by** reading, in an independent model-run check, and shown at package level. With a window of 4 MiB, one certificate can cover a run that does not fit a segment which is nearly 1 MiB full.
The run's first links then had no release time, so timely bulletins were `unproven_release`.

**Cause.** The writer ended a segment at 5 MiB wherever it was. A certificate covers only its own segment.

**Fix.** A full segment ends at the last point where every link has its certificate, and the run moves to the next. The limit is 7.5 MiB, which holds a window and 64 of the largest certificates of 61 members.

**Test.** `TestSegmentsKeepEachLinkWithItsCertificate` in `evidence`.

**Cost.** None: the format always allowed 8 MiB. A single run above the limit is still split, and stays valid.
