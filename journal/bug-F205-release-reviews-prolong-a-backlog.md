# F205: the reviews of late links prolong a backlog

**Found by** a profile of `byzantine-unconfirmed-links`, which failed with refusals at 61 nodes. It is a cost of [F10's fix](bug-F10-supplier-strips-certificates.md). **Fixed.**

**Cause.** Every node asks its peers for an earlier confirmation of each late link. If none exists, all `n` ask all others, and each read the link and decoded its certificates for each question: 3,660 reads of one link at 61 members.
Faulty senders can have their links confirmed late, and a stall of over one block lifetime does the same to honest ones. The reviews then took the processors that the backlog needed.

**Wrong guess.** A calculation had put the failure down to the signature checks of the attack. The profile gave those 8%, and the answers to reviews 37%.

**Fix.** A store remembers the release times of up to 4,096 local links that it was asked about, and reads a link again only if it has a certificate to offer. Any change of a row empties that cache.
Links in archive files and in skipped history are always read, since their certificates change in other ways.

**Options.** Fewer peers would not include one of `f+1` holders. Slower reviews would let faulty senders hold back the copies to `archive_dir`.

**Result.** In single runs of 6 s, with the data in memory and on a shared machine, the answers took 53 core-seconds of 143 before, and 4 of 74 after. The scenario [still had refusals](bug-K26-honest-relays-replaced.md) there.

**Tests.** `TestRepeatedReleaseQueriesReadNoFile` in `store` fails without the cache, and `TestRepeatedReleaseQueryGetsTheCertificatesOfAReview` if it is not emptied.

**Cost.** By calculation, up to 300 kB for each epoch about which peers ask.
