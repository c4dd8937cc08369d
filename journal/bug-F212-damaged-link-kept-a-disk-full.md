# F212: one damaged young link kept a disk full

**Found by** a model-run tester of the fixes of F97 and F196.

**How it showed.** A full `data_dir` of 84cf6bb had 1,500 old bulletins and 400 young ones, of which one was damaged. After the upgrade with retention all 62 MB stayed, although three peers had the link.

**Causes.** A repair needs a recovery, which needs space. The copy failed at the damaged link, so the old links got no cut of their own. After such a cut, the search for
the shared records that young links refer to would also have waited for the repair.
