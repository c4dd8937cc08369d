# A subscription that trusts no node

**Problem.** A consumer had to trust its node, or fetch a proof for each record: 300 to 700 records/s, with no evidence that none is withheld.

| Option | Verdict |
| --- | --- |
| Run a follower inside the client | It needs a data directory and a copy of the whole history, and the client would link the store. |
| Certificates in the JSON stream | A second format of evidence. A filtered stream cannot prove what it omits. |
| Read the follower's evidence, and keep only each chain's head | Chosen. |

The follower and the subscription share the verifying requests (`internal/upstream`), the merge by stamps and the proof of a closed
chain (`internal/linkorder`), and the rollback rule (`evidence`). Their loops differ: a follower is paced by its disk and resumes at heights,
a subscription is paced by its consumer and resumes at sequences.

- **Sequences, not heights, are the position,** so a cursor file works with and without a roster. A node maps them to heights. That answer is only a
  claim: the first link must contain the sequence, the sender stays awaited until then, and each new node replaces the claim. Accepting any
  earlier link would have let a faulty node force a download of the whole history.
- **A catch-up takes links only up to the attested heads.** The order across senders then holds however slow the consumer is. The follower's rule,
  a fresh attestation at each write, would stop a consumer that takes longer than the maximal lag for one frame.
- **Live is computed when an event is returned,** from the attestation's request time. An event can wait in the queue for any time.

Measured with 4 members, one million records with bodies of 200 bytes and one header, on a 32-core host with a load average above 50, three
alternating runs of `subscribe --json --count 1000000`: 5.9 to 6.3 s and 6.0 to 6.2 s of processor time with `--roster`; 4.4 to 5.2 s and 10.0 to 10.8 s without.
Verifying costs less than decoding JSON. It runs on one goroutine, which is the limit.

With 61 members on the same host, three runs each:

| History | Wall time | Processor time | Records/s |
| --- | --- | --- | --- |
| 400,000 records from four batch publishers | 2.1 to 2.4 s | 2.1 to 2.2 s | 166,000 to 190,000 |
| 60,000 single publishes at 3,000/s from uneven senders, every certificate verified | 1.20 to 1.35 s | 1.3 to 1.4 s | 44,000 to 50,000 |
| The same, only each sender's last certificate of a frame verified | 1.04 to 1.07 s | 0.83 to 0.87 s | 56,000 to 58,000 |

The target of 100,000 is missed for single publishes. The guess that signatures dominate was wrong: after that change they are 11% of the
client's profile. Its fetching goroutine computes for 0.43 s of each second, and otherwise waits, since a fetch starts only after the previous frame is processed.
Not tried: requesting the next frame once this one is decoded, and a node that omits the covered certificates.
