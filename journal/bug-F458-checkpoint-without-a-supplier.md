# F458: a restore never ends after the offer of a checkpoint that nobody supplies

**Found by** a model-run check. With `restore_without`, a member without a backup tried the same checkpoint every 2 s, and all stayed at `catching_up`.

**Cause.** `recoverStore` forgot the failed offers whenever a survey timed out, and with one member ignored and one left out each did. It also ignored only the last `f` peers, so `f+1` such offers took turns forever.

**Fix.** An offer counts as denied if its fetch got only denials and timeouts, while all members outside `restore_without` were reachable. No timeout of a survey then brings it back,
and after `f+1` failed offers the node fetches the whole history, unless the group is intact. That is only slower, so a wrong guess loses nothing.

**Wrong guess.** "An offer has failed for good if a quorum was reachable." The one absent member can be needed to prove its links (`TestStartFromACheckpointOutlastsASurveyWithTooFewAnswers`).
Nor does any failure beside all members suffice: a fetch also fails if it happens to ask a peer on a discarded branch.

**Test.** `TestRestoreEndsAlthoughAnOfferedCheckpointHasNoSupplier`.
