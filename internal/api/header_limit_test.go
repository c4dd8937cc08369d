package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestHeaderLimitAdmitsThePositionOfAGrownGroup(t *testing.T) {
	f := startFixture(t)
	f.sendRequest("GET /v1/status", "").requireStatus(200) // The server has computed its limit.
	names := make([]string, 250)
	for index := range names {
		names[index] = fmt.Sprintf("firm-%058d", index)
	}
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	requireNoError(t, f.history.AddEpochs(first.Adopt(first.NewSuccessor(nil, names), f.heads, f.now).File))
	t.Cleanup(func() { f.history.GetLastPart().Store.Close() })

	position := strings.Join(names, ":0,") + ":0"
	getStreamStatus := func() int {
		request := f.newRequest("GET /v1/stream?after="+position, nil, client.ChecksumsHeader, position)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	var violation error
	if status := getStreamStatus(); status != http.StatusOK {
		expectEqual(t, "the status of the refusal", status, http.StatusRequestHeaderFieldsTooLarge)
		violation = fmt.Errorf("a position of %d added members gets status %d, expected 200", len(names), status)
	}
	f.startServer()
	expectEqual(t, "the status at a new server", getStreamStatus(), http.StatusOK)
	knownbug.ExpectFailure(t, "F330", violation)
}
