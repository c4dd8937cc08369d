package node

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// ApplyRoster makes the group adopt file, and returns once this node has stored that. It succeeds at once if the
// group has adopted file before. With any error but ErrOutcomeUnknown, the group does not adopt file because of this call.
func (n *Node) ApplyRoster(ctx context.Context, file *evidence.RosterFile) error {
	current := n.history.GetLastPart().File
	if _, err := current.MergeEpochs(file); err != nil || file.Roster.Epoch <= current.Roster.Epoch {
		return err
	}
	successor, err := current.ParseSuccessor(file.EncodeLastEpoch())
	if err != nil {
		return err
	}
	if err := n.proposeSuccessor(ctx, successor); err != nil {
		return err
	}
	if _, ok := wait.ForValue(ctx, n.handover.replaced); !ok {
		return newCausedError(ErrOutcomeUnknown, "the group is closing its epoch, and has not finished: run the same command again")
	}
	_, err = n.history.GetLastPart().File.MergeEpochs(file)
	return err
}

func (n *Node) proposeSuccessor(ctx context.Context, successor *evidence.RosterFile) (err error) {
	// A seal cannot be undone, so the node first checks that both epochs can go on.
	switch health := n.GetHealth(); {
	case n.settings.IsIdle:
		return fmt.Errorf("%w: apply the roster at a current member", ErrIdle)
	case n.driver.isSealed.Load():
	case !health.HasStorage:
		return ErrStorageUnavailable
	case !health.HasQuorum:
		return ErrNoQuorum
	case !health.HasTime:
		return ErrTimeUnavailable
	default:
		if err := n.checkSuccessorNodes(ctx, successor); err != nil {
			return err
		}
	}
	if !n.handover.isClosed.Load() {
		n.closer.applyInput(func(closer *epoch.Closer, now epoch.Now) { err = closer.ProposeSuccessor(now, successor) })
	}
	return err
}

// checkSuccessorNodes requires that the n-f nodes that trusted time needs run, and have their keys of successor.
func (n *Node) checkSuccessorNodes(ctx context.Context, successor *evidence.RosterFile) error {
	roster, peers := successor.Roster, n.network.GetPeers()
	absent := make([]string, roster.GetMemberCount())
	var probes sync.WaitGroup
	for index, member := range roster.Members {
		if current, found := n.roster.FindMember(member.Name); found && n.roster.Members[current].NodeKey == member.NodeKey {
			if current != n.self && !peers[current].Reachable {
				absent[index] = member.Name
			}
			continue
		}
		probes.Go(func() {
			if address := n.settings.GetPeerAddress(successor, index); !n.isNodeReady(ctx, member, address) {
				absent[index] = member.Name + " at " + address
			}
		})
	}
	probes.Wait()
	if absent = slices.DeleteFunc(absent, func(name string) bool { return name == "" }); len(absent) > roster.GetFaultBound() {
		return newCausedError(ErrNoQuorum,
			"%d nodes of epoch %d do not run, and it tolerates %d: start the nodes of %s with the new roster and their keys in it",
			len(absent), roster.Epoch, roster.GetFaultBound(), strings.Join(absent, ", "))
	}
	return nil
}

// isNodeReady reports whether the node at address runs with member's key, or with its current one and will read that key at the change.
func (n *Node) isNodeReady(ctx context.Context, member evidence.Member, address string) bool {
	current, isCurrent := n.roster.FindMember(member.Name)
	if isCurrent && current == n.self && bytes.Equal(n.readNextKey(), member.NodeKey[:]) {
		return true
	}
	nextKey, key, err := n.network.FetchSuccessor(ctx, address, nextKeyEpoch)
	return err == nil &&
		(key == member.NodeKey || isCurrent && key == n.roster.Members[current].NodeKey && bytes.Equal(nextKey, member.NodeKey[:]))
}

// nextKeyEpoch in a request for a successor asks for the result of readNextKey instead.
const nextKeyEpoch = 0

// readNextKey returns the public key of node_key_file as it is now, or nil.
func (n *Node) readNextKey() []byte {
	key, err := keyfile.ReadKey(n.settings.NodeKeyFile)
	if err != nil {
		return nil
	}
	publicKey := key.GetPublicKey()
	return publicKey[:]
}

// serveSuccessor answers the request of the holder of key, which need not be a member.
func (n *Node) serveSuccessor(key evidence.PublicKey, epoch uint64) []byte {
	if file, _ := config.FindNodeKey(n.settings.RosterFile, key); file != nil && epoch == nextKeyEpoch {
		return n.readNextKey()
	}
	return n.service.serveSuccessor(key, epoch)
}
