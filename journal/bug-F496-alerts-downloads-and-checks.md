# F496 to F498: alerts, downloads and checks

A model-run tester found these by following the docs on real processes.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| F496: named tokens got 503, and no alert fired. | No rule selected `audit_log_failed`, `upstream_failed` or `staged_binary_unusable`. Two rules do now. | `TestAlertRuleSelectsAFailedAuditLog` |
| F497: the download of a day and its neighbors was invalid next to a weekend. | An idle group signed no checkpoint, and now signs one a day. Downloading all checkpoints was tried first, and failed: the verifier also needs the bulletins up to the next one. For existing archives, the docs extend the range. | `TestDocumentedDownloadProvesTheDayBeforeIdleDays` |
| `node --check` passed a standby that could not take over. | It now loads the settings without `follow` too. The result is a warning, since a standby may get its key only at the failover. | `TestCheckOfAStandbyFindsAnInvalidTimeSource` |
| `archive init` gave a missing parent mode 700. | Parents get 755, less the umask. | `data_directory.txtar` |
| A timestamp token with an attribute certificate was rejected. | The library parses each entry of the unsigned set as X.509. Other entries are removed from the copy that it parses. | `TestUnsignedFieldsOfATokenCannotWeakenIt` |
| Java rejected a host with an underscore. | `URI` finds no host in it, although `URL` does. | `testInvalidArgumentsAreRefused` |
