package addressbook

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const fileName = "addresses.json"

// storedState is the content of fileName. Its maps are indexed by the name of the member.
type storedState struct {
	// RosterAddresses are those of the adopted roster with which the node has last run as a member.
	RosterAddresses
	// AppliedMoves has the ID of each move that RosterAddresses include or supersede.
	AppliedMoves []string `json:"applied_moves,omitempty"`
	// Members is absent from the file of release 837759b.
	Members map[string]entry `json:"members"`
}

// readState returns the zero value if the file at path is missing or damaged, since rosters and peers supply addresses again.
// It omits invalid addresses, which would make a stored roster unreadable.
func readState(path string) (state storedState) {
	if text, err := textfile.Read(path); err != nil || json.Unmarshal(text, &state) != nil {
		return storedState{}
	}
	maps.DeleteFunc(state.ByName, func(_, address string) bool { return isInvalidAddress(address) })
	for name, e := range state.Members {
		e.Confirmed, e.Installed = slices.DeleteFunc(e.Confirmed, isInvalidAddress), slices.DeleteFunc(e.Installed, isInvalidAddress)
		if isInvalidAddress(e.Announced) {
			e.Announced = ""
		}
		state.Members[name] = e
	}
	return state
}

// ReadRosterAddresses returns the addresses of the roster with which the node of dataDirectory has last run,
// and the IDs of the moves that those include or supersede.
func ReadRosterAddresses(dataDirectory string) (_ RosterAddresses, appliedMoves []string) {
	state := readState(filepath.Join(dataDirectory, fileName))
	return state.RosterAddresses, state.AppliedMoves
}

// Open reads the book in dataDirectory. rosterPath is the setting roster_file.
func Open(dataDirectory, rosterPath string) *Book {
	book := &Book{path: filepath.Join(dataDirectory, fileName), rosterPath: rosterPath}
	if book.state = readState(book.path); book.state.Members == nil {
		book.state.Members = map[string]entry{}
		book.addInstalled(book.state.ByName)
		log, _ := ReadMoveLog(rosterPath)
		book.addInstalled(log.ReleasedAddresses)
	}
	return book
}

func (b *Book) addInstalled(addresses map[string]string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, address := range addresses {
		b.addOwnScopes(address)
		b.updateEntry(name, func(e *entry) { e.Installed = prependAddress(e.Installed, address, maxInstalledCount) })
	}
}

// readRosterFile adds the addresses of roster_file if it has changed and is valid. It requires fileMutex.
// Signatures do not cover addresses, so it checks none.
func (b *Book) readRosterFile() {
	info, err := os.Stat(b.rosterPath)
	if last := b.rosterInfo; err != nil || os.SameFile(info, last) && info.ModTime().Equal(last.ModTime()) && info.Size() == last.Size() {
		return
	}
	text, err := textfile.Read(b.rosterPath)
	if err != nil {
		return
	}
	b.rosterInfo = info
	file, err := evidence.ParseRosterFile(text)
	if err != nil {
		return
	}
	b.addInstalled(GetRosterAddresses(file.GetAdopted()).ByName)
	if file != file.GetAdopted() {
		b.addInstalled(GetRosterAddresses(file).ByName)
		// The successor may have replaced a version that no call has read.
		log, _ := ReadMoveLog(b.rosterPath)
		b.addInstalled(log.SelectAddresses(b.state.AppliedMoves, 0, b.state.Epoch))
	}
}

// SyncFiles reads roster_file and stores the book, each only after a change. It returns the error of the write.
func (b *Book) SyncFiles() error {
	b.fileMutex.Lock()
	defer b.fileMutex.Unlock()
	b.readRosterFile()
	b.mutex.Lock()
	revision := b.revision
	if revision == b.storedRevision {
		b.mutex.Unlock()
		return nil
	}
	text, err := json.Marshal(b.state, json.Deterministic(true))
	b.mutex.Unlock()
	if err == nil {
		err = textfile.Store(b.path, text)
	}
	if err == nil {
		b.storedRevision = revision
	}
	return err
}

// RunSyncs passes the result of SyncFiles to recordResult at once, periodically, and after ctx has ended.
func (b *Book) RunSyncs(ctx context.Context, recordResult func(error)) {
	recordResult(b.SyncFiles())
	for isRunning, syncedAt := true, time.Now(); isRunning; {
		isRunning = wait.ForPeriod(ctx, pollInterval)
		// A write takes time in proportion to the member count, and each first handshake changes the book.
		const writePeriodPerMember = 30 * time.Millisecond
		b.fileMutex.Lock()
		b.readRosterFile()
		b.fileMutex.Unlock()
		b.mutex.Lock()
		writePeriod := time.Duration(len(b.state.Members)) * writePeriodPerMember
		b.mutex.Unlock()
		if !isRunning || time.Since(syncedAt) >= writePeriod {
			recordResult(b.SyncFiles())
			syncedAt = time.Now()
		}
	}
}
