# F183: a read that took over 40 s ended without a response

**Found by** a model-run tester of the clients, by reading. I showed it on real processes, with a search of 61 s: each `openat` of an archive file was delayed by 3.5 s.
A first attempt, which paused the node for 42 s, did not show it: the client got a 503. I did not find out why.

**How it showed.** The connection closed without a status. The Go client waits 2 minutes for a page, so a search that always takes that long could never succeed.

**Cause.** `http.Server.WriteTimeout` counts from the request, and so included the search. Only publishes, downloads and streams renewed it.

**Fix.** The 30 s for the transfer start with the response, for every read of the history and for every error. A larger `WriteTimeout` would only have moved the limit.
The API has no HTTP/2, in which an expired deadline cannot be renewed.

**Test.** `TestReadThatOutlastsTheWriteTimeoutIsAnswered` in `internal/api`.

**Cost.** One more timer update for each such response.
