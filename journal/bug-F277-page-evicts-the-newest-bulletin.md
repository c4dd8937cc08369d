# F277: after a catch-up, the page says Live and omits the newest bulletin

**Found by** a model-run tester, in a browser.

**How it showed.** A node fetched 50,000 older bulletins of one sender, and meanwhile delivered a new one of another. The list then had 100 of the older ones only.

**Cause.** Each update was put above the shown rows, whatever its times.

**Fix.** An update is merged with the rows by the rule of the first load: by `interval.latest`, and in each sender's order. Rows still stay in place, with their focus.

**Test.** `TestOlderBulletinsOfACatchUpDoNotEvictTheNewest` in `internal/web`.

**Cost.** A bulletin that is delivered late appears at its time, so on a busy group it may not appear in the list at all.
