# F175: short TLS records bypass the budgets

**Found by** a model-run tester. Two of seven members sent valid messages in TLS records of one byte, and their victim used 0.7 to 1.2 cores.

**Cause.** The budgets count messages and plaintext. Each record costs a decryption, as do empty records, padding and key updates.

**Fix.** The transport charges each peer the socket's bytes beyond its plaintext, less two records' overhead for a message and 1/512 of the plaintext. It reads 2 KiB
of those in a tick, after a burst of 256 KiB. The debt outlasts a connection. The victim then used 0.06 and 0.07 cores in two runs, and an unattacked node 0.05.

**Options.** Counting the reads of plaintext misses padding and key updates. Closing the connection at a limit gives the peer a new limit with each handshake.

**Limit.** Full records in tiny TCP segments are not charged. That is a flood of packets, most of whose cost is the kernel's.

**Tests.** `TestShortRecordsArePaced` and `TestRecordsOfHonestWriterCauseNoDebt` in `internal/transport`.

**Cost.** One clock read and one mutex for each read of a socket.
