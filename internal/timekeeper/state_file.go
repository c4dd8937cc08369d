package timekeeper

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// StateFileName is the file in data_dir that keeps the clock's state across restarts:
//
//	counter.DescribeOrigin bytes32 | clock.Node.ExportState bytes32 | CRC-32 of the preceding bytes u32
const StateFileName = "time-state"

var errEpochChanged = fmt.Errorf("%w: the node is changing its epoch; repeat the request", clock.ErrUnavailable)

// stateFile coordinates the writes of Config.StatePath.
type stateFile struct {
	// isOutdated is signaled when the node's state version changes.
	isOutdated chan struct{}
	// mutex is held from an export of the state until it is durable, and is acquired before Keeper.mutex.
	mutex sync.Mutex
	// isInherited is true once the file belongs to the keeper of the next epoch.
	isInherited bool
}

// ResetTime discards what the node knows about the true time, and returns once a restart cannot bring that back.
func (k *Keeper) ResetTime() error {
	k.stateFile.mutex.Lock()
	defer k.stateFile.mutex.Unlock()
	if k.stateFile.isInherited {
		return errEpochChanged
	}
	k.config.Logger.Warn("time reset: the node forgets its earlier time", "refusal", k.GetStatus().Err)
	k.updateNode(k.node.ResetTime)
	if err := k.storeState(); err != nil {
		return fmt.Errorf("the time is reset, but a restart would undo that: %w", err)
	}
	return nil
}

// loadState gives the new node the state that an earlier process has stored, if any.
func (k *Keeper) loadState() error {
	data, err := os.ReadFile(k.config.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	reader := codec.NewReader(data)
	origin, state, checksum := string(reader.ReadBytes32()), reader.ReadBytes32(), reader.ReadUint32()
	if reader.Finish() != nil || checksum != crc32.ChecksumIEEE(data[:len(data)-crc32.Size]) {
		return fmt.Errorf("%s is damaged", k.config.StatePath)
	}
	return k.node.ImportState(state, origin != "" && origin == counter.DescribeOrigin(k.config.Counter), k.config.Counter.Read())
}

// storeState requires stateFile.mutex.
func (k *Keeper) storeState() error {
	if k.config.StatePath == "" {
		return nil
	}
	// A data directory that was removed or unmounted must not appear again.
	if _, err := os.Stat(filepath.Dir(k.config.StatePath)); err != nil {
		return err
	}
	data := codec.AppendBytes32(nil, []byte(counter.DescribeOrigin(k.config.Counter)))
	k.updateNode(func(time.Duration) { data = codec.AppendBytes32(data, k.node.ExportState()) })
	return textfile.Store(k.config.StatePath, codec.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// storeStateChanges stores the state whenever its version changes, and when ctx ends.
func (k *Keeper) storeStateChanges(ctx context.Context) {
	for isRunning, hasFailed := true, false; isRunning; {
		if hasFailed {
			isRunning = wait.ForDuration(ctx, time.Second)
		} else {
			_, isRunning = wait.ForValue(ctx, k.stateFile.isOutdated)
		}
		k.stateFile.mutex.Lock()
		err := k.storeState()
		k.stateFile.mutex.Unlock()
		k.config.WriteFailures.RecordResult(k.config.Logger, "the time state", err)
		hasFailed = err != nil
	}
}
