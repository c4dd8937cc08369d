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

## Rules and limits in detail

As built at `dd43ec01d`.

### NTS

For a chrony on another host, add `ntsservercert` and `ntsserverkey` to its configuration, and allow the node's address.

```toml
time_source = "nts://time.alder.example"
nts_ca_file = "alder-ca.pem" # only for a private CA
```

The port is that of the key exchange (RFC 8915), by default TCP 4460. The server names the UDP port, usually 123.
A node never falls back to plain NTP, and obeys no kiss-of-death that is not authenticated. It exchanges keys again when the server
rejects its cookie, or after eight lost replies. The delay between failed exchanges doubles from 0.25 s to 16 s.

The certificate must be for `HOST`. Its dates are checked against each time that the server reports, so a wrong wall clock does no harm.
The key of an expired certificate can therefore sign only times before that expiry. Revocation lists are not read.

### Polling

A sample counts for two poll periods, and a reading uses at most the last two samples. The **poll period** is `time_poll_interval`,
except under a rate limit. After a slow or failed query, the next waits for `max_reading_width`, up to `max_round_age`.

| Kiss-of-death (RFC 5905) | Effect |
| --- | --- |
| `RATE` | The poll period is at least 2 s for the next 16 s. That time doubles with each `RATE`, up to 1,024 s. Consecutive ones also double the delay to the next poll, up to 16 s. |
| `DENY`, `RSTR` | Polling stops, and the source is `unavailable`. One request tests for a repair after 16 s. Each further denial doubles that delay, up to 1,024 s. A restart polls at once. |
| Any other code, or none | The server is not synchronized. Polling continues. |

The defaults work with the stock configurations of chrony, which has no limit, and of ntpsec, which allows remote clients one request a second.
If a server drops requests without `RATE`, or allows fewer than one in 2 s, set `time_poll_interval` to what it allows. In a group of up to 3, choose more than 250 ms:
otherwise the [queries on demand](../docs/time-sources.md#frozen-machines) exceed the limit, and each dropped one delays publishes by a poll period or more.
