package testroster

import "github.com/hillcrest-clearing/quorate/evidence"

// Recover returns the self-successor of e that declares recovery, with a closing as in Adopt.
func (e Epoch) Recover(recovery evidence.Recovery, heads []evidence.Head, now evidence.Time) Epoch {
	file := requireValue(e.File.NewSelfSuccessor(recovery))
	return e.Adopt(Epoch{Group: &Group{Roster: file.Roster, NodeKeys: e.NodeKeys, IdentityKeys: e.IdentityKeys}, File: file}, heads, now)
}
