package byzantine

import (
	"context"
	"reflect"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

// Wrapper lies between a node and its transport. It passes every message until it gets a role.
type Wrapper struct {
	ctx           context.Context
	settings      *config.Node
	actionLogPath string
	// send is that of the transport, and handle that of the node. No member calls them before WrapNetwork has set them.
	send   node.SendFunc
	handle node.HandleFunc
	// member is nil while the node is honest.
	member atomic.Pointer[member]

	role       scenario.Role
	stopMember context.CancelFunc
}

// NewWrapper returns the wrapper of the member of settings, whose behaviors run until ctx ends
// and count their actions in the file at actionLogPath.
func NewWrapper(ctx context.Context, settings *config.Node, actionLogPath string) *Wrapper {
	return &Wrapper{ctx: ctx, settings: settings, actionLogPath: actionLogPath, stopMember: func() {}}
}

// SetRole is a faultnode.SetRoleFunc. A new role starts without the state of the previous one. Calls must not overlap.
func (w *Wrapper) SetRole(role scenario.Role, shouldReveal bool) error {
	if role.Behavior != "" && !reflect.DeepEqual(role, w.role) {
		w.stopMember()
		var ctx context.Context
		ctx, w.stopMember = context.WithCancel(w.ctx)
		m := newMember(ctx, w.settings, role, func(peer int, data []byte) bool { return w.send(peer, data) })
		m.handle = func(peer int, data []byte) error { return w.handle(peer, data) }
		if err := m.installBehavior(role.Behavior); err != nil {
			return err
		}
		if err := m.logActions(w.actionLogPath, role.Behavior); err != nil {
			return err
		}
		w.role = role
		w.member.Store(m)
	}
	if m := w.member.Load(); m != nil && shouldReveal {
		m.shouldReveal.Store(true)
	}
	return nil
}

// WrapNetwork is a node.Environment.WrapNetwork.
func (w *Wrapper) WrapNetwork(send node.SendFunc, handle node.HandleFunc) (node.SendFunc, node.HandleFunc) {
	w.send, w.handle = send, handle
	wrappedSend := func(peer int, data []byte) bool {
		m := w.member.Load()
		if m == nil {
			return send(peer, data)
		}
		m.handleOutgoing(peer, data)
		return true
	}
	return wrappedSend, func(peer int, data []byte) error {
		if m := w.member.Load(); m != nil && !m.acceptIncoming(peer, data) {
			return nil
		}
		return handle(peer, data)
	}
}
