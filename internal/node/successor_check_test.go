package node

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The successor tolerates only the absence of the added member, whose address accepts the probe and never answers.
func TestSuccessorCheckCountsAMemberThatStopsDuringAProbe(t *testing.T) {
	t.Parallel()
	for name, changedNames := range map[string][]string{
		"same key": {"oak"}, "new key": {"node-3", "oak"}, "new host": {"elm", "oak"}, "restart without new key": {"node-3", "oak"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			applier, stopped := c.hosts[0], c.hosts[3]
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			c.requireNoError(err)
			defer listener.Close()
			current := applier.settings.RosterFile
			current.Addresses = slices.Clone(applier.settings.PeerAddresses)
			successor := testroster.Epoch{Group: c.Group, File: current}.NewSuccessor(nil, changedNames)
			successor.File.Addresses = append(slices.Clone(current.Addresses), listener.Addr().String())
			for member, host := range c.hosts {
				c.installNextKey(host, successor.NodeKeys[member])
				c.startNode(host)
			}
			for _, host := range c.hosts {
				c.waitUntilReady(host)
			}
			if name == "new host" {
				port, err := localcluster.FindBasePort(1)
				c.requireNoError(err)
				settings := *applier.settings
				settings.DataDirectory, settings.PeerListen = t.TempDir(), fmt.Sprintf("127.0.0.1:%d", port)
				successor.File.Addresses = slices.Insert(successor.File.Addresses, 4, settings.PeerListen)
				settings.RosterFile, settings.Roster, settings.PeerAddresses = successor.File, successor.Roster, successor.File.Addresses
				settings.Self, settings.NodeKey, settings.IsIdle = 4, successor.NodeKeys[4], true
				stopped = &host{disk: vfs.NewMem(), settings: &settings}
				c.startNode(stopped)
			}
			runCheck := func() error {
				_, err := applier.checkSuccessor(t.Context(), successor.File, successor.File)
				return err
			}
			c.waitUntil("a stop that precedes the end of the probe", func() bool {
				if runCheck() != nil {
					return false
				}
				result := make(chan error, 1)
				go func() { result <- runCheck() }()
				time.Sleep(200 * time.Millisecond) // Lets the check obtain the report of the member.
				stopped.stop()
				c.waitUntil("the disconnection", func() bool { return name == "new host" || !applier.network.GetPeers()[3].Reachable })
				if len(result) > 0 {
					c.startNode(stopped)
					return false
				}
				if name == "restart without new key" {
					c.installNextKey(stopped, stopped.settings.NodeKey)
					c.startNode(stopped)
				}
				err = <-result
				return true
			})
			if !errors.Is(err, nodeerror.ErrNoQuorum) && !errors.Is(err, nodeerror.ErrTimeUnavailable) {
				t.Errorf("error is %v, expected the refusal of a successor with two absent members", err)
			}
		})
	}
}

func TestNewHostOfAnotherProtocolCannotVote(t *testing.T) {
	t.Parallel()
	survey := successorSurvey{node: startCluster(t, 1).hosts[0].Node, successor: testroster.NewFirstEpoch(4).File}
	for protocol, expected := range map[uint64]string{
		evidence.DefaultProtocol: "storage_unavailable", evidence.DefaultProtocol + 1: "its binary speaks protocol 6, expected 5",
	} {
		report, err := parseHostReport((&hostReport{protocol: protocol}).encode())
		if fault := survey.findHostFault(&report); err != nil || fault != expected {
			t.Errorf("a host of protocol %d has the fault %q and the error %v, expected %q", protocol, fault, err, expected)
		}
	}
}
