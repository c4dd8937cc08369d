package node

import (
	"crypto/rand"

	"github.com/hillcrest-clearing/quorate/internal/epoch"
)

// restartCloser leaves the closer only the state that outlasts a process, since it votes only while the engine has its heads.
// It precedes an engine with lower ones. That gives the closer its chains after the same wait as at a start.
func (d *closerDriver) restartCloser() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	config := d.closer.Config
	rand.Read(config.Seed[:])
	d.closer = epoch.NewCloser(config, d.closer.GetReport(), epoch.Now{Counter: d.node.counter.Read()})
}
