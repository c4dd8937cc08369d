package daemon

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Check reports what would keep Run from starting or voting, and changes nothing. The node may be running.
func Check(settings *config.Node) (store.Inspection, error) {
	var inspection store.Inspection
	var err error
	owner := settings.Roster.Members[settings.Self].Name
	for _, file := range settings.RosterFile.GetAdopted().ListEpochs() {
		options := history.GetStoreOptions(store.Options{Directory: settings.DataDirectory}, owner, file)
		found, epochError := store.Inspect(options.Directory, options.Roster, options.Self)
		inspection.IsLocked, err = inspection.IsLocked || found.IsLocked, errors.Join(err, epochError)
		inspection.MissingFiles = append(inspection.MissingFiles, found.MissingFiles...)
	}
	if settings.ArchiveDirectory != "" {
		err = errors.Join(err, store.InspectArchiveDirectory(settings.ArchiveDirectory))
	}
	return inspection, errors.Join(err,
		checkListenAddress("peer_listen", settings.PeerListen, inspection.IsLocked),
		checkListenAddress("api_listen", settings.APIListen, inspection.IsLocked))
}

func checkListenAddress(key, address string, isNodeRunning bool) error {
	listener, err := net.Listen("tcp", address)
	switch {
	case err == nil:
		return listener.Close()
	case isNodeRunning && errors.Is(err, syscall.EADDRINUSE):
		return nil
	default:
		return fmt.Errorf("%s: %w", key, err)
	}
}
