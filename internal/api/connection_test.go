package api

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"
)

func TestRequestsTakeTurnsOnlyOnAStarvedHost(t *testing.T) {
	f := startFixture(t)
	socket := requireValue(net.Dial("tcp", f.server.GetAddress()))(t)
	defer socket.Close()
	reader, request := bufio.NewReader(socket), formatPublish("/v1/bulletins", "", `{"topic":"t","body":"valid"}`)
	f.server.turnMutex.Lock()
	requireValue(io.WriteString(socket, request))(t)
	expectResponse(t, reader, http.StatusCreated, "valid")

	f.keeper.SetProcessorDelay(time.Second)
	requireValue(io.WriteString(socket, request))(t)
	stacks := make([]byte, 16<<20)
	waitUntil(t, "the request waits for its turn", func() bool {
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*Server).waitForTurn("))
	})
	f.server.turnMutex.Unlock()
	expectResponse(t, reader, http.StatusCreated, "valid")
}
