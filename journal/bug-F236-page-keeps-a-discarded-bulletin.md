# F236: the page says Live with a bulletin that a restore has discarded

**Found by** a model-run tester of the page. The list was paused while the group was restored and reused a sequence. After Resume it said Live, showed the old bulletin and omitted the new one.

**Cause.** The page recognized another history only by a lower sequence, and compared none during a pause. A sleeping computer or a lost connection hid the lower sequences too.

**Fix.** It compares every status with the previous one. It also loads the whole list again after a connection error, and after 5 s in which its timer did not run.
Comparing digests would miss a sender that has no row. Taking a late status for a gap would reload without end on a slow link.

**Test.** `TestFeedShowsTheHistoryThatARestoreHasReplaced`, in the browser, for each of the three cases.

**Cost.** Up to 100 more requests after each interruption, and at each update of a hidden tab whose timers the browser delays for over 5 s. The rows lose their focus then.
