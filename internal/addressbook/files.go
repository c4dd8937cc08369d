package addressbook

import (
	"context"
	"os"
	"path/filepath"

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
	// Members is absent from the file of release 837759b.
	Members map[string]entry `json:"members"`
}

// readState returns the zero value if the file at path is missing or damaged, since rosters and peers supply addresses again.
func readState(path string) (state storedState) {
	if text, err := textfile.Read(path); err != nil || json.Unmarshal(text, &state) != nil {
		return storedState{}
	}
	return state
}

// ReadRosterAddresses returns the addresses of the roster with which the node of dataDirectory has last run.
func ReadRosterAddresses(dataDirectory string) RosterAddresses {
	return readState(filepath.Join(dataDirectory, fileName)).RosterAddresses
}

// Open reads the book in dataDirectory. rosterPath is the setting roster_file.
func Open(dataDirectory, rosterPath string) *Book {
	book := &Book{path: filepath.Join(dataDirectory, fileName), rosterPath: rosterPath}
	if book.state = readState(book.path); book.state.Members == nil {
		book.state.Members = map[string]entry{}
		book.addInstalled(book.state.RosterAddresses)
		// `roster set-address` of release 837759b wrote this file, which has the same field.
		book.addInstalled(readState(rosterPath + ".addresses").RosterAddresses)
	}
	return book
}

func (b *Book) addInstalled(addresses RosterAddresses) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name, address := range addresses.ByName {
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
	if file, err := evidence.ParseRosterFile(text); err == nil {
		b.addInstalled(GetRosterAddresses(file.GetAdopted()))
		b.addInstalled(GetRosterAddresses(file))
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

// RunSyncs passes the result of SyncFiles to recordResult at once, in each pollInterval, and after ctx has ended.
func (b *Book) RunSyncs(ctx context.Context, recordResult func(error)) {
	recordResult(b.SyncFiles())
	for isRunning := true; isRunning; {
		isRunning = wait.ForDuration(ctx, pollInterval)
		recordResult(b.SyncFiles())
	}
}
