package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// closeDelimitedHeader starts a response whose body ends when the connection does, as from an HTTP/1.0 proxy.
const closeDelimitedHeader = "HTTP/1.0 200 OK\r\n\r\n"

// connectInMemory returns a client whose every request gets the bytes of response. The connection then ends, or stalls.
func connectInMemory(response string, stalls bool) *client.Client {
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if request, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
				_, _ = io.WriteString(far, response)
			}
			if stalls {
				_, _ = io.Copy(io.Discard, far)
			}
		}()
		return near, nil
	}
	return requireValue(client.New(client.Config{
		URL: "http://node.invalid", Token: "token", RetryTimeout: -1,
		HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
	}))
}

func discardValue[T any](_ T, err error) error { return err }

func readExport(ctx context.Context, node *client.Client) ([]byte, error) {
	export, err := node.OpenExport(ctx, client.ExportOptions{})
	if err != nil {
		return nil, err
	}
	defer export.Close()
	return io.ReadAll(export)
}

func readSyncLog(ctx context.Context, node *client.Client) ([]byte, error) {
	log, err := node.OpenSyncLog(ctx, nil, nil)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	return io.ReadAll(log)
}

// callEachMethod returns the error of each method that makes a request with a finite response.
func callEachMethod(ctx context.Context, node *client.Client) map[string]error {
	return map[string]error{
		"GetRecord":    discardValue(node.GetRecord(ctx, "a", 1)),
		"GetProof":     discardValue(node.GetProof(ctx, "a", 1)),
		"GetPage":      discardValue(node.GetPage(ctx, client.Query{}, "")),
		"GetTime":      discardValue(node.GetTime(ctx)),
		"GetRound":     discardValue(node.GetRound(ctx, "a")),
		"GetStatus":    discardValue(node.GetStatus(ctx)),
		"Publish":      discardValue(node.Publish(ctx, evidence.Content{})),
		"PublishBatch": discardValue(node.PublishBatch(ctx, []evidence.Content{{}})),
		"OpenExport":   discardValue(readExport(ctx, node)),
		"OpenSyncLog":  discardValue(readSyncLog(ctx, node)),
	}
}

func TestStalledResponseEndsWithAnErrorThatNamesTheCause(t *testing.T) {
	for response, expected := range map[string]string{
		"":                                  "did not answer within",
		"HTTP/1.1 200 OK\r\nContent-":       "did not answer within",
		closeDelimitedHeader + `{"a`:        "stalled for",
		"HTTP/1.0 400 Bad Request\r\n\r\n{": "did not answer within",
	} {
		synctest.Test(t, func(t *testing.T) {
			for method, err := range callEachMethod(t.Context(), connectInMemory(response, true)) {
				_, isProblem := errors.AsType[*client.Problem](err)
				if !strings.Contains(fmt.Sprint(err), expected) || (!isProblem && !errors.Is(err, os.ErrDeadlineExceeded)) {
					t.Errorf("%s returned %v for a stall after %q, expected a timeout with %q", method, err, response, expected)
				}
			}
		})
	}
}

func TestResponseOfAnotherServerIsNamed(t *testing.T) {
	for response, expected := range map[string]string{
		"HTTP/1.0 301 Moved\r\nLocation: https://other.invalid/\r\n\r\n":                   `redirects to "https://other.invalid/"`,
		"HTTP/1.0 307 Moved\r\nLocation: /login\r\n\r\n":                                   `redirects to "/login"`,
		closeDelimitedHeader + "<html>Sign in</html>":                                      `not from a quorate node: "<html>Sign in`,
		"HTTP/1.0 400 Bad Request\r\n\r\n" + `{"code":"x","detail":"\u001b[2J\n\u009b1A"}`: `\x1b[2J\n\u009b1A`,
	} {
		for method, err := range callEachMethod(t.Context(), connectInMemory(response, false)) {
			_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
			if !strings.Contains(fmt.Sprint(err), expected) || (isUnknown && !strings.HasPrefix(response, closeDelimitedHeader)) {
				t.Errorf("%s returned %v for %q, expected an error with %q", method, err, response, expected)
			}
		}
	}
}

func TestEndOfAResponseDoesNotMeanThatItIsComplete(t *testing.T) {
	record := requireValue(connectToNode().Publish(t.Context(), evidence.Content{Body: []byte("exported")}))
	readProof := func(ctx context.Context, node *client.Client) ([]byte, error) {
		proof, err := node.GetProof(ctx, record.Sender, record.Sequence)
		return bytes.TrimSpace(proof), err
	}
	for name, read := range map[string]func(context.Context, *client.Client) ([]byte, error){
		"export": readExport, "synchronization log": readSyncLog, "proof": readProof,
	} {
		file := string(requireValue(read(t.Context(), connectToNode())))
		for size := range len(file) {
			if _, err := read(t.Context(), connectInMemory(closeDelimitedHeader+file[:size], false)); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("%d of the %d bytes of the %s gave the error %v, expected io.ErrUnexpectedEOF", size, len(file), name, err)
			}
		}
		if whole, err := read(t.Context(), connectInMemory(closeDelimitedHeader+file, false)); err != nil || string(whole) != file {
			t.Errorf("the whole %s gave %d bytes and the error %v, expected its %d bytes", name, len(whole), err, len(file))
		}
		if _, err := read(t.Context(), connectInMemory(closeDelimitedHeader+file+"x", false)); err == nil {
			t.Errorf("the %s with a trailing byte was accepted", name)
		}
	}
}
