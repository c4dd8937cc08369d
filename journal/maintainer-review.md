# Review for maintainability

A model that wrote none of the code reviewed commit `26956f4`, except `internal/broadcast` and `acceptance`. No human has
reviewed the result. It read all of `docs/`, `cmd/quorate`, the API, the settings and `fanout`, most of `client` and `node`, and
parts of `evidence`, `store`, `clock`, `transport` and the harness. The rest was covered only by tools and lists of declarations.

## Checks

| Check | Result |
| --- | --- |
| The README's commands in a fresh clone, at `26956f4` and `18d5eac` | They pass. `go test ./...` took under 3 minutes on 8 shared cores. |
| The examples of `api.md` and `cli.md`, the roster ceremony, the TLS recipe, `build-deb` | They run. The steps that need systemd or several machines were not run. |
| Links, anchors, and the test, file, flag, setting, metric and field names in the docs | All exist. `api.md` lacked one metric and three fields. |
| Unreachable functions, with `deadcode` | None. A type-checked count of each field's reads and writes found what it cannot: see below. |
| Runs of six equal lines | Almost only imports and lists of constants. The real duplicates were shorter, and a search for equal function names found them. |
| About 290 variants of the settings, roster, member, key, token, cursor, proof and batch files | No crash and no silent misread. A time in another spelling makes a proof invalid, as specified. Changed texts in batches reused an id, so they tested only the 409. |
| An export that was compressed, or converted to CRLF, UTF-8 or UTF-16 | Each is refused. |
| A later version of a roster, proof, export, synchronization log and data directory | Each is refused, with both versions in the message. |
| The required commands, settings and API, line by line against the code | One new deviation, the second defect below |

## Defects

| Defect | Cause | Test |
| --- | --- | --- |
| `system_clock_error = "0s"` passed `--check` and was documented, but the node then exited with 1, which systemd retries every second. | Three packages validated the time settings, with different limits. Each setting now has one check. Zero stays refused, since the kernel's bound can be zero too. | `TestSystemSourceNeedsPositiveClockError` |
| A read error in a synchronization log made `verify` print `INVALID` and exit with 1. | Only the other two verifiers wrapped `ErrUnreadable`. | `TestReadErrorDoesNotMakeSyncLogInvalid` |
| Member files had no format version, and the refusal of later evidence named no remedy. | | `roster_refusals.txtar` |

## Structure

| Kind | Change |
| --- | --- |
| Logic written twice | Three rules for the size of forwarder groups, a block's voting time (three copies), the drift limit, the cancelable sleep (four), the nonblocking signal, varints, plurals, and the set-up in `standby_test.go` now exist once. |
| Dead code | `localcluster.Options.Limits`, `config.Client.RosterFile`, `ExportWriter.IsComplete`, three counters and the default NTP port are removed. |
| Files with several jobs | The store's `writer.go` and `types.go`, and the commands' `output.go`, are divided. |
| Names | About 85 functions got a verb and a noun. `strikes` is `penalty`, and `crowded` is `oversubscribed`. |
| Long lines | About 380 lines above 140 columns are wrapped. Wrapping everything above 120 was tried and dropped: it added 1,700 lines, and many read worse. |
| Figures given twice | The rate on slow links, the speed of verification, the bytes of a bulletin and the read times each had two different values. The older ones are now in this journal. `guarantees.md` gave a large group's publish queue 2 s, and it has 5 s. |

One commit added an import that `bench/go.mod` lacked, and the next repaired it. `go vet ./...` does not cover that module.

## Remaining

- About 900 lines have 121 to 140 columns. The linter refuses longer ones.
- `evidence` is public and exports over 100 names, many only for the internal packages. Some take the internal `codec.Reader`. Moving the
  encodings behind an internal package should precede a promise of a stable Go API.
- Seven test packages have their own `waitUntil`, with different timeouts, and six their own `requireNoError`. Merging them would change the limits of fault tests.
- Some of the simulator's test functions (`publish`, `crash`, `schedule`) and Go's usual methods (`Close`, `Run`, `Validate`) are single verbs.
- A cursor file has no version. It is refused if it has an unknown member, so a later release can add one. An empty one restarts the feed, which repeats records and skips none.
- The files in `synclog/` have no version of their own. That of the data directory covers them.
- A path below `/v1` that does not exist gets 404, and a wrong method 405, before the token is checked. A path with `//` or `..` is redirected.
- A data directory of another version, roster or member exits with 1, so systemd keeps restarting that node.
- In `internal/broadcast`, `Counters.DeliveredBulletins` has no reader, and `never` repeats `fanout.Never`.
