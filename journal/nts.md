# NTS

**Problem.** With plain NTP, one attacker on a shared path falsifies more than `f` sources.

**Library.** `github.com/beevik/nts` extends the NTP package that the node already used, so both kinds of source share the code that makes a sample.
Reading its source showed three things to handle:

| Finding | Handling |
| --- | --- |
| It panics on a truncated reply, and on a nonce of the wrong size. Anyone on the path can send those. | The query recovers. The test truncates a reply at every size, and alters every byte. |
| With no cookie left, it repeats the key exchange inside a query, with no timeout on the read. A failure leaves the session without an address. | The dialer refuses that, and the source makes a new session. |
| Extensions process a reply in reverse order. | Authentication therefore precedes the check for a kiss-of-death, so a forged `DENY` stops no polling. |

**Certificate dates.**

| Option | Result |
| --- | --- |
| The wall clock | A host at 1970 never gets a sample. |
| The group's trusted time | There is none at a cold start. |
| Ignore the dates | The key of an expired certificate can report any time. |
| Verify the chain at a time at which it is valid, and require each sample to lie in that period (chosen) | Needs no clock. An expired key can report only the past, which the stored time and the archive contradict. |

**Not tested.** chrony 4.3 negotiates AES-SIV-CMAC-256. The library also offers AES-128-GCM-SIV, and no server with that was at hand.
