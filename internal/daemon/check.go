package daemon

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Check reports what would keep Run from starting or voting, and changes nothing. The node may be running.
func Check(settings *config.Node) (store.Inspection, error) {
	inspection, err := store.Inspect(settings.DataDirectory, settings.Roster, settings.Self)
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
