package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestStatusReportsAnUnwritableSynchronizationLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	host := c.hosts[0]
	path := filepath.Join(host.settings.DataDirectory, syncLogName)
	c.requireNoError(os.MkdirAll(host.settings.DataDirectory, 0o700))
	c.requireNoError(os.WriteFile(path, nil, 0o600))
	c.startNode(host)
	c.waitUntil("a report of the failure", func() bool { return strings.Contains(fmt.Sprint(host.GetStatus().WriteFailures), path) })
	c.requireNoError(os.Remove(path))
	c.waitUntil("the end of the report", func() bool { return len(host.GetStatus().WriteFailures) == 0 })
}
