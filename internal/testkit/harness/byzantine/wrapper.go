package byzantine

import (
	"context"
	"reflect"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// Wrapper lies between a node and its transport. It passes every message until it gets a role.
type Wrapper struct {
	ctx           context.Context
	actionLogPath string
	// member is nil while the node is honest.
	member  atomic.Pointer[member]
	service atomic.Pointer[node.Service]

	mutex sync.Mutex
	// settings, send and handle are the arguments of the last WrapNetwork, or nil.
	settings   *config.Node
	send       node.SendFunc
	handle     node.HandleFunc
	role       scenario.Role
	stopMember context.CancelFunc
}

// NewWrapper returns a wrapper whose behaviors run until ctx ends and count their actions in the file at actionLogPath.
func NewWrapper(ctx context.Context, actionLogPath string) *Wrapper {
	return &Wrapper{ctx: ctx, actionLogPath: actionLogPath, stopMember: func() {}}
}

// SetService is a node.Environment.HandleOpen.
func (w *Wrapper) SetService(service *node.Service) { w.service.Store(service) }

// SetRole is a faultnode.SetRoleFunc. A new role starts without the state of the previous one.
func (w *Wrapper) SetRole(role scenario.Role, shouldReveal bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if role.Behavior != "" && !reflect.DeepEqual(role, w.role) {
		w.role = role
		if err := w.startMember(); err != nil {
			return err
		}
	}
	if m := w.member.Load(); m != nil && shouldReveal {
		m.shouldReveal.Store(true)
	}
	return nil
}

// startMember replaces the member, once there is both a role and a network.
func (w *Wrapper) startMember() error {
	if w.role.Behavior == "" || w.settings == nil {
		return nil
	}
	w.stopMember()
	var ctx context.Context
	ctx, w.stopMember = context.WithCancel(w.ctx)
	role := w.role
	for _, members := range []*[]int{&role.Faulty, &role.Honest, &role.Victims} {
		*members = convertIndexes(*members, w.settings.Roster)
	}
	m := newMember(ctx, w.settings, role, w.send)
	m.handle, m.service = w.handle, &w.service
	if err := m.installBehavior(role.Behavior); err != nil {
		return err
	}
	if err := m.logActions(w.actionLogPath, role.Behavior); err != nil {
		return err
	}
	w.member.Store(m)
	return nil
}

// convertIndexes returns the indexes in roster of members, which are those of the first epoch. It omits the removed ones.
func convertIndexes(members []int, roster *evidence.Roster) (indexes []int) {
	for _, member := range members {
		if index, isMember := roster.FindMember(localcluster.FormatMemberName(member)); isMember {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// WrapNetwork is a node.Environment.WrapNetwork. The role starts again in each epoch.
func (w *Wrapper) WrapNetwork(settings *config.Node, send node.SendFunc, handle node.HandleFunc) (node.SendFunc, node.HandleFunc) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.settings, w.send, w.handle = settings, send, handle
	if err := w.startMember(); err != nil {
		panic("byzantine: " + err.Error())
	}
	wrappedSend := func(peer int, data []byte) bool {
		m := w.member.Load()
		if m == nil || m.settings != settings {
			return send(peer, data)
		}
		m.handleOutgoing(peer, data)
		return true
	}
	return wrappedSend, func(peer int, data []byte) error {
		if m := w.member.Load(); m != nil && m.settings == settings && !m.acceptIncoming(peer, data) {
			return nil
		}
		return handle(peer, data)
	}
}
