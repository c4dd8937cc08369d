# K326: a censor keeps its term after changes without a cause

**Found by** a model-run check. After four changes for which a member had no cause of its own, a relay could omit `f` senders for 10 s.

**Cause.** Witnesses have one budget of changes, in case a faulty sender can make its own entries fail. Any change that others cause empties it, whoever is omitted later.

**Fix.** Each sender has a budget too: two changes, and then one in a minute. A witness that finds over `f/2` senders omitted within their budgets complains at once, and
only those senders are charged. The faulty members cannot spend the budget of an honest one.

**Option not taken.** With a threshold of one sender, `f` faulty ones that take turns would get `2f` further changes from each quarter of the witnesses.

**Cost.** Faulty senders that can frame a relay end up to four further terms with each quarter of the witnesses. A censor of at most `f/2` senders can still keep its term for 10 s, in which they relay for themselves.

**Tests.** `TestCensorOfManySendersIsReplacedAfterChangesWithoutACause` and `TestManyOmittedSendersEndOnlyAFewTermsBeyondTheBudget`.

**Marked test.** `TestCensorOfFewSendersIsReplacedAfterChangesWithoutACause` shows what remains: after five changes, a censor of 10 senders of 61 still has its term after 2 s. Without them it is replaced.
