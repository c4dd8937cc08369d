# F562: the pages of a partial `latest_per_key` search repeated keys

**Found** once by a model-run load, and traced by a model-run tester. A node that was fetching its skipped bulletins returned the halts of 5 keys with `allow_stale`. The next pages, at another node, returned their resumptions too.

**Cause.** The page token fixed the last sequences, and only a flag for the skipped ones. Each page thus omitted what its own node lacked at that time.

**Fix.** The token has, for each sender, the range that the node of the first page lacked. Every page omits exactly that. A node that lacks more answers as it does for a complete search.
To refuse the token wherever the skipped bulletins differ would end every such search during a fetch.

**Cost.** Such a token has two more numbers for each sender, and a node of the previous release answers it with 400. A later page can get 503 or 410 at a node that has skipped more.
If a sender has skipped bulletins in several epochs, the search also omits the fetched ones between them.

**Test.** `TestPartialSearchOmitsTheSameBulletinsAtEachNode`.
