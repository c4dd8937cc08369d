package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// download is a response body of unbounded duration. It fails if the node sends nothing for
// idleTimeout. The timer runs only while Read waits, so a slow consumer causes no failure.
type download struct {
	io.ReadCloser
	header      http.Header
	idleTimeout time.Duration
	idleTimer   *time.Timer
	cancel      context.CancelCauseFunc
}

func (c *Client) openDownload(ctx context.Context, path string, parameters url.Values, idleTimeout time.Duration) (*download, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("the node sent nothing for %s", idleTimeout)) })
	defer idleTimer.Stop()
	response, err := c.sendRequest(ctx, path, parameters, nil) //nolint:bodyclose // download.Close closes it.
	if err != nil {
		cancel(nil)
		return nil, err
	}
	return &download{
		ReadCloser: response.Body, header: response.Header, idleTimeout: idleTimeout, idleTimer: idleTimer,
		cancel: cancel,
	}, nil
}

func (d *download) Read(buffer []byte) (int, error) {
	d.idleTimer.Reset(d.idleTimeout)
	defer d.idleTimer.Stop()
	return d.ReadCloser.Read(buffer)
}

func (d *download) Close() error {
	defer d.cancel(nil)
	return d.ReadCloser.Close()
}
