# F409: a left-out member exported only a part of the given-up bulletins

**Found** by a model-run check. A member that a restore had left out had the last copy of 440 bulletins, no longer served them, and exported 40.

**Cause.** The export took one range of each sender: from the closing's head or the node's checkpoint, whichever was higher, to the node's head. It omitted the fetched links below the checkpoint and the declared holes.
It failed altogether if the node's key was not that of the epoch, or if one link was unreadable.

**Fix.** The node walks all heights that the recovery has given up, and collects the runs that it can read from any of its files (`reconfig/unretained_runs.go`). An export has one range of each sender, so further runs go to further files.
Without the epoch's key the export is unsigned, like a follower's: the links prove themselves. If a link was unreadable, the node warns and tries again at its next start. Otherwise an empty `.complete` file saves later starts the walk.

**Cost.** The given-up links are read twice instead of once. A node that lacks some of them reads the others again at each start and change of epoch.

**Tests.** `internal/reconfig/unretained_test.go`.
