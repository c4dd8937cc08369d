# F306: one liar disables the provisional readings

**Found by** a model-run tester, in F287's fix. **Removed** with that fix ([F305](bug-F305-provisional-readings-give-wrong-time.md)). The refusal itself remains as [F287](bug-F287-small-counter-error-keeps-source-suspect.md).

**How it showed.** One node of four froze for 30 ms. Another signed readings an hour ahead, and marked them provisional. The group still refused 200 s later. Before the freeze, the liar's verdict was `unknown` instead of `disagrees`.

**Cause.** An opener kept all provisional readings or none, and voters counted even those that missed the round's interval against the limit of `f`.

**Fix.** A counter id of 0 has no special meaning.

**Test.** None of its own. `TestGroupToleratesASilentMemberAndSmallCounterError` shows the remaining refusal.
