# Evidence that outlasts the keys

A quorum of an epoch's node keys can sign evidence of any date, and evidence is kept for seven years. Pins cover only exports of
closed epochs, and rest on a roster file from a trusted member. An RFC 3161 token dates any file without trusting a member.

## Where a token is stored

These options were compared on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| Inside the export | Needs a new format version in both verifiers. A renewal rewrites a file that write-once storage forbids to change. |
| One token beside each file | 100 million bulletins of 815 bytes a day are about 1,200 archive files, so a renewal of seven years makes 3 million requests. |
| The evidence records of RFC 4998 | `openssl` does not read them, and they need a second ASN.1 format with its hash trees. |
| A token over a `sha256sum` list, which also lists the previous list and token (chosen) | One request for any number of files. A file and a directory share the code, and `sha256sum` and `openssl ts` check the result. |

Each token is a directory that one `rename` adds. A crash thus leaves no list without its token, and of two concurrent renewals one
fails, with no lock. The node requests no token: a daily command needs no setting, credential or outage handling in the daemon.

A renewal skips a listed file only if its path is that of an archive file, which is never written twice under one name. Skipping every
listed name would miss a replaced checkpoint file or export. Modification times do not survive every copy.

## Which tokens count

The first version trusted the tokens from the last one back to the first fault. One token of an unknown authority, which `renew` accepts
without `--timestamp-ca`, then voided all earlier ones for good. But every later token covers all earlier ones by digest. So a token now
counts if its certificate path is valid until the next token *that counts*. A backdated token of an expired key still fails: its renewal
by the same key does not count either. A late renewal gives a later time and a warning, since the later token still proves that.

`verify` reads no clock, so it reports the expiry of the last token, and leaves that comparison and revocation to the auditor.

## The library

`digitorus/timestamp` checks no certificate path, key usage, nonce or imprint, and no signature at all if the token has no certificate.
`internal/timestamping` checks those. The BER parser of `digitorus/pkcs7` can index past its input, so `parseToken` recovers from a panic.

## Seven years

2,557 daily tokens, with 1,300 generated lines each, take 569 MB. One run in memory, on a 32-thread AMD EPYC at a load average of 30:

| Operation | Time | Peak RSS |
| --- | --- | --- |
| Prove the time of a file of the first day | 3.9 s | 73 MiB |
| Renew, without listing the 3.3 million files | 8.4 s | 1.1 GiB, for the listed names |
