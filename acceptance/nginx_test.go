package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/nginx"
)

func TestPublishSplitsABatchThatNginxRefusesAsTooLarge(t *testing.T) {
	t.Parallel()
	const lineCount = 300
	n := startCluster(t, 4).nodes[0]
	proxy, path := nginx.StartProxy(t, n.url), filepath.Join(t.TempDir(), "lines.jsonl")
	line := encodeJSON(object{"body": strings.Repeat("x", 10_000)}) + "\n"
	requireNoError(t, os.WriteFile(path, []byte(strings.Repeat(line, lineCount)), 0o600))
	output := runCommand(t, 0, "publish", "--jsonl", path,
		"--url", "https://"+proxy.Address, "--ca-file", proxy.CAFile, "--token-file", n.getPath("api-token"))
	checkEqual(t, "summary in "+output, strings.HasPrefix(output, fmt.Sprintf("Published %d bulletins as node-0", lineCount)), true)
}
