# F706 to F709: desks that still interfered after F486

A model-run tester found these on real processes. F706 and F707 are regressions of [F486](bug-F486-one-desk-blocks-another.md)'s fix.

| | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| F706 | One desk's upload stalled, and a read token asked for 50 outcomes a second of another desk's ids. They got 503 after 10 s, and every token's lookups got 429. | Each outcome waited for every upload, in one of the 128 slots of the lookups. | It waits without a slot, and only for the uploads whose token's `id-prefix` admits the id. | `TestOutcomesThatAwaitAnUploadHoldNoLookupSlot`, `TestUploadDelaysNoOutcomeOfAnotherIDPrefix` |
| F707 | At a single member with a poll period of 2 s, a named token's publish took 4 s in place of 2, and always got 503 with `timeout=3s`. | The checks before and after the `submit` line each ran the freeze check. | Only the second does. | `TestAdmissionAddsNoFreezeCheck` |
| F708 | A job that repeated a batch with a past `not_after` got 410, and wrote 63 MB of audit log in 10 s. Now it writes 16 kB. | The request was queued, and then dropped. | No line is written if each new bulletin's deadline is before the time that it would carry as accepted. No stamp ends that early. | `TestRefusedPublishesAddNoSubmitLine` |
| F709 | Four such batches of one desk refused another desk's slow upload, as "reported as dropped". | Above 32,768 dropped ids, the node forgot them and refused every upload. | It refuses only the uploads whose `id-prefix` admits one of them. | `TestDroppedIDsAreBoundedWhileARequestStalls` |

An upload is known by the prefix that its token had at its start. If the token gains other ids meanwhile, the request gets 503, since an outcome may have passed it.

**Cost.** A publish allocates one channel and one small record more. Desks without an `id-prefix` share all ids, so their slow uploads still delay the outcomes of other tokens.

**What held.** 16 clients raced uploads against another desk's outcome requests for 45 s, with kills of the node and changes of epoch. Before and after this fix, none of 768 and 669 ids that were reported as dropped
was delivered, and each of 2,494 and 2,862 delivered bulletins had its `submit` line.

`TestReadTokenBlocksNoPublish` had come to accept any refusal of the outcome and of the publish. It again requires that the publish succeeds, and that the outcome has waited for it.
