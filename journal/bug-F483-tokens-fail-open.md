# F483, F484, F485: tokens fail open, outlive a revocation, or reach another firm

Found by a model-run check, on real processes.

## F483: a line that has lost its limits

No limit means all rights, so each way to lose a part of a line widened the token.

| How it showed | Fix |
| --- | --- |
| A wrapped limit became a guessable token, and the desk's token lost it. | A line that starts with an attribute is invalid, and so is the token before it. |
| A full disk truncated the line after its name. | A last line without a line break is invalid, in a file that has a comment `# limits of NAME:`. |
| `token add` after the deletion of a leaked token inherited nothing. | That comment outlasts the line, and `token add` then requires those limits. It also prints the new token's limits. |

Each edit by `token add` or `token prune` writes the comments, and refuses a file with such an incomplete line.

| Option | Why not |
| --- | --- |
| Refuse every last line without a line break | Existing files that an editor has saved so would stop their node at its next start. |
| Write the secret last | An earlier build of the same protocol could not read the file, and clients read the first word. |
| Require a flag for a name without limits | It breaks documented commands, and a comment gives the same protection for a name that had limits. |
| Inherit from the comment | It can be older, and wider, than a line that was edited since. |

**What remains.** A file that no command of this release has edited has no comment, so its truncation still passes. A mistyped name is a new name: only the output shows that it has no limits.

**Tests.** `TestWrappedOrTruncatedLineGrantsNothing`, `TestReplacementOfADeletedTokenNeedsItsLimits`, `TestEarlierFileWithoutAFinalLineBreakKeepsItsRights`.

## F484: a revocation that does not hold

Two edits of one file each renamed their own copy, so an `add` undid a `prune`. `textfile.RunLocked` now serializes the edits of token files, and those of `roster sign`, `merge`, `set-address` and `fetch`.
It locks the file itself: a lock of the directory would let a passphrase prompt of `roster sign` block a revocation.

A request could also hold its body back, and apply a roster or reset the time after the revocation. `admitOperation` checks the token again once the request has arrived.

**Tests.** `TestConcurrentEditsAllTakeEffect`, `TestOperationNeedsItsTokenUntilItsRequestHasArrived`.

## F485: a token for another host

`--url` replaced the URL of the settings file and kept its token. A token that comes with a URL now goes only to that URL's host, and several hosts need one token file each.

**Cost.** A command that reaches its own node under another name, or a primary and its standby with one token, needs `--token-file` for each. Ports are not compared, so several firms' nodes on one machine still share a token.

**Test.** `TestTokenGoesOnlyToItsHost`.
