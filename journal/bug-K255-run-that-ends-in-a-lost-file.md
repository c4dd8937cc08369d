# K255: a run that ends in a lost file

A file proves its last links with trailing links that have no payload. A store holds no such link, so it cannot supply or prove the earlier links of that run, and a recovery declares them lost.

New files end between runs where they can, and a run is kept if any backup has its rest. [Runs across files](archive-trace.md#runs-across-files) lists the remaining cases.

## Attempt: store the trailing links

A prototype of 30 lines imported the trailing links, and stored each with its signed summary in place of the payload. It ran `TestRestoredGroupKeepsTheLinksThatAFileProvesBeforeALostOne`, once for each row.

| Peers | Result |
| --- | --- |
| With the released decoder of `wire.Supply` | No recovery within 2 minutes. That decoder refuses a link without a payload, so the peers cannot reach the holder's head. |
| With a decoder that accepts such links | The holder and a peer served the sequences 20 and 27, which are lost today. Reads of 28 and 29 failed as damaged, and no loss was declared. |

So a fix is possible, and the prototype was not kept:

- Released members, followers and verified subscriptions share that decoder. Today they pass the gap. With the kept links they would stop below it for good.
- A faulty supplier could strip any payload. Such a link must count as damage until a recovery declares it lost, in the engine, the repair and the lists of missing links.
- An archive file has one range for each sender, so retention needs a new home for those links.

That takes a new protocol, a new record and a new version of `/v1/evidence/links`. Copies of the trailing payloads beside each file were the other option. They need no protocol, but help only an archive that a running node has revisited.

## Attempt: a file keeps the payloads of its trailing links

This needs no protocol and no format: the ranges of an archive file may include its trailing batches. A prototype of 15 lines let the trace and the import read such links, and ran the marked test.

| The files | Result |
| --- | --- |
| As the releases write them | Sequence 20 is declared lost, as before. |
| With ranges up to the next certificate | The group recovers, and serves sequence 20. |

It was not kept:

- It is one more copy of the lost links, and proves nothing once every copy is lost. So it helps neither a file of an earlier release nor the case below.
- New files already end between runs, except in the rare cases above. One of those is a run of over 7 MiB, whose rest each of its files would repeat.
- Consecutive files would have some records twice.

Without the lost link's payload, the kept ones need a supply of links without payloads, which is the staged change of the first attempt.

## The same loss without an archive

A check of [F413](bug-F413-repairable-run-is-declared-lost.md) once lost two ranges of 14 bulletins. One flipped bit in the last link of a run, in both backups, gives that pattern: runs of 2 and 11 bulletins were lost whole.
A record derives its digests from its payload, so nothing connects the intact links to the certificate any more.
While at most `f` members have them, the others get the same messages in two runs:

| Run | The holder | The links | The group must |
| --- | --- | --- | --- |
| 1 | Honest | Were delivered by the certificate of the damaged link. | Serve them. |
| 2 | Faulty | Were outranked. The group has delivered rivals at their sequences, and has lost those. | Not serve them. |

That argument covers neither `f+1` holders nor an archive file with trailing links. There a node can tell, and the obstacle is the staged change of the first attempt: no released verifier accepts a link without a certificate above it.

## Change

The node wrote those bulletins nowhere, since no export can have them, and retention could then remove the last copy. They now go to `unretained/*.jsonl`, as abandoned locks do. The group still answers 410 for them.

**Cost.** One more read of the unretained links, if some are unreadable. **Test.** `TestRestoredNodeWritesOutIntactLinksWhoseCertificateIsLost`.
