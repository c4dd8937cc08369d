# K252: no import of archive files in a three-phase epoch

After a restore, a node imports the archive files that do not extend its rows directly. A three-phase epoch can have two certified branches, since earlier releases
continued a restored epoch. A valid file may then be of the discarded one, so `importFiles` skips such epochs, and a recovery declares those links lost.

Not tried: for a closed epoch, the trace from the closing's heads that `adoption_trace.go` does for epochs with replaced keys. Links above the last backup of an open epoch have no such proof.
