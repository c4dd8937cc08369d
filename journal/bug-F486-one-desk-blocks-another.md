# F486: one desk blocks another

A model-run tester found both cases on real processes.

**A read token refused a desk's publishes.** It polled `/v1/outcome` for the desk's next id. The answer `dropped` promises that no request received so far delivers the id, and kept that promise by refusing each request that was still being uploaded. Only a token that may publish the id has that effect now. Any other waits until the uploads that preceded it are decoded, and then looks again, so its `dropped` is as final as before. A 403 for such tokens was simpler, but the fourth release documents that read tokens may ask. The cost: beside an upload that outlasts the wait, their outcome of an unknown id is 503.

**Refused batches filled the disk.** The `submit` line preceded every check, so a job that repeated a batch with a 409 wrote 306 MB in 20 s. The line is now written inside the admission: after the ids are looked up and the node has found that it would accept the request, and before the queue. The checks run again after the sync, which can block. A pure retry, a conflict, an outage and a full queue write no line. A budget of refused bytes for each name was rejected: it would block a desk just after an outage.

A request that is queued and then misses its deadline still has a line. A desk can also fill the log by publishing, which `rate` limits.

Tests: `TestReadTokenBlocksNoPublish`, `TestRefusedPublishesAddNoSubmitLine`.
