package cluster

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// maxIdleConnectionCount keeps the connections of a burst open for the next one.
const maxIdleConnectionCount = 256

// receipt reports one delivery at one node.
type receipt struct {
	id       uint64
	checksum uint32
	at       time.Duration
}

// member is a node process and its clients.
type member struct {
	config  NodeConfig
	process *process.Process
	client  *http.Client

	mutex    sync.Mutex
	receipts []receipt
}

// startMember runs command with the JSON form of config as its last argument.
func startMember(command []string, config NodeConfig, handleCrash func(error)) (*member, error) {
	encodedConfig, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	logPath := filepath.Join(config.Directory, "node.log")
	started, err := process.Start(process.Command{
		Arguments: append(slices.Clone(command), string(encodedConfig)), LogPath: logPath,
		HandleCrash: func(state *os.ProcessState) {
			const maxLogSize = 2000
			log, _ := os.ReadFile(logPath) // the exit status is reported without it
			handleCrash(fmt.Errorf("node %d ended with %s: %s", config.Index, state, log[max(0, len(log)-maxLogSize):]))
		},
	})
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionCount}}
	return &member{config: config, process: started, client: client}, err
}

// sendRequest returns the body of a response with status 200.
func (m *member) sendRequest(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+m.config.getAPIAddress()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s %s at node %d: status is %s, expected 200", method, path, m.config.Index, response.Status)
	}
	return response.Body, nil
}

func (m *member) publishBulletin(ctx context.Context, bulletin []byte) error {
	body, err := m.sendRequest(ctx, http.MethodPost, "/bulletins", bulletin)
	if err != nil {
		return err
	}
	return body.Close()
}

func (m *member) getStatus(ctx context.Context) (status Status, err error) {
	body, err := m.sendRequest(ctx, http.MethodGet, "/status", nil)
	if err != nil {
		return status, err
	}
	defer body.Close()
	err = json.UnmarshalRead(body, &status)
	return status, err
}

// recordReceipts reads stream until it fails.
func (m *member) recordReceipts(stream io.ReadCloser, clock timeline.Clock) {
	defer stream.Close()
	var encoded [receiptSize]byte
	for reader := bufio.NewReader(stream); ; {
		if _, err := io.ReadFull(reader, encoded[:]); err != nil {
			return // the missing receipts count as losses
		}
		received := receipt{
			id: binary.BigEndian.Uint64(encoded[:]), checksum: binary.BigEndian.Uint32(encoded[idSize:]),
			at: clock.GetNow().End,
		}
		m.mutex.Lock()
		m.receipts = append(m.receipts, received)
		m.mutex.Unlock()
	}
}

// getReceipts returns the receipts so far, in delivery order.
func (m *member) getReceipts() []receipt {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.receipts
}
