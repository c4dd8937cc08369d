package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/timefile"
)

// Check reports what would keep Run from starting or voting, and changes nothing. The node may be running.
func Check(settings *config.Node) (store.Inspection, error) {
	var inspection store.Inspection
	var err error
	for _, file := range settings.RosterFile.GetAdopted().ListEpochs() {
		options := history.GetStoreOptions(store.Options{Directory: settings.DataDirectory}, settings.GetName(), file)
		found, epochError := store.Inspect(options.Directory, options.Roster, options.Self)
		inspection.IsLocked, err = inspection.IsLocked || found.IsLocked, errors.Join(err, epochError)
		for _, name := range node.EpochSubdirectoryNames {
			_, statError := os.Stat(filepath.Join(options.Directory, name) + "/") // It fails for another type of file.
			if !errors.Is(statError, fs.ErrNotExist) && epochError == nil {
				err = errors.Join(err, statError)
			}
		}
		inspection.MissingFiles = append(inspection.MissingFiles, found.MissingFiles...)
	}
	// A node delivers without its archive, so an outage of that must not keep it from an upgrade that the group has adopted.
	if !staging.IsRunForCheck() {
		err = errors.Join(err, checkArchive(settings))
	}
	if settings.TimeFile != "" && !settings.IsFollower() {
		if pathError := timefile.CheckPath(settings.TimeFile, inspection.IsLocked); pathError != nil {
			err = errors.Join(err, fmt.Errorf("time_file: %w", pathError))
		}
	}
	return inspection, errors.Join(err, checkListenAddresses(settings, inspection.IsLocked))
}

func checkArchive(settings *config.Node) error {
	if settings.OpenArchiveFS != nil {
		if err := periodfile.CheckRoot(settings.OpenArchiveFS(), settings.ArchiveDirectory, settings.RosterFile); err != nil {
			return fmt.Errorf("archive_url: %w", err)
		}
	} else if settings.ArchiveDirectory != "" {
		return store.InspectArchiveDirectory(settings.ArchiveDirectory, settings.RosterFile)
	}
	return nil
}

// checkListenAddresses holds both addresses at once, as Run does, so that it finds two that overlap.
func checkListenAddresses(settings *config.Node, isNodeRunning bool) (result error) {
	if _, port, _ := net.SplitHostPort(settings.APIListen); settings.APIListen == settings.PeerListen && port != "0" {
		return fmt.Errorf("api_listen and peer_listen are both %s, expected two ports", settings.APIListen)
	}
	for _, setting := range []struct{ key, address string }{{"peer_listen", settings.PeerListen}, {"api_listen", settings.APIListen}} {
		if setting.key == "peer_listen" && settings.IsFollower() {
			continue
		}
		if listener, err := net.Listen("tcp", setting.address); err == nil {
			defer listener.Close()
		} else if !isNodeRunning || !errors.Is(err, syscall.EADDRINUSE) {
			result = errors.Join(result, fmt.Errorf("%s: %w", setting.key, err))
		}
	}
	return result
}
