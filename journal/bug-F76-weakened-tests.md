# F76: tests that had become weaker

**Found by** an independent model-run review of the test changes.

| Test | Weakness | Now |
| --- | --- | --- |
| The sender's backoff | It passed without `recordProgress` in `HandleCertified`. | `TestCertificationEndsTheBackoffAtOnce` fails without that call. |
| The harness's exemption of a member that forked | It applied as soon as the behavior was assigned, and for good. | It needs a line that the behavior logs when it signs the second entry, and a change of the roster ends it. The exemption itself stays while K19 is open. |
| The acceptance test's durability rule | It skipped every body from before a wipe, and its claim of a quorum. | The claim counts, and the record must be served. Only 503 `catching_up` is accepted for it. |
| The acceptance test's cursor rule | It accepted any 503 for `after=` from a wiped node. | Only if the position names the member that the node's first roster lacks. |
| `TestSchedulesIncludeATree` | It summed two seeds. | It is as first written. |

The late-release test is K29.

**Cost.** None: the product is unchanged.
