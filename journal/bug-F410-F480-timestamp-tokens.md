# F410, F480: tokens that lapsed, and tokens that passed wrongly

**Found by** a model-run check.

| Label | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| F410 | `renew DIRECTORY` skipped the tokens of proofs and logs, which then expired. | It derived the nested chains from the list of exports. | It walks the directory for `*.timestamps`. |
| F480 | A token with SHA-1 passed after a change of an unsigned identifier. | One identifier was refused, and the library maps five to SHA-1. | Only listed digest and signature algorithms pass. |
| F480 | A token with another certificate of the same key passed, with that one's expiry. | The signer was found by its unsigned issuer and serial number. | The signed `ESSCertID` or `ESSCertIDv2` must name it. |

**Cost.** A token without that attribute is refused, as RFC 3161 requires.

**Tests.** `TestRenewalOfADirectoryIncludesTheTokensOfEveryKindOfFile` and `TestUnsignedFieldsOfATokenCannotWeakenIt`.
