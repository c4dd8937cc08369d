package timesource

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// newLoopbackResolver resolves each name to 127.0.0.2 and 127.0.0.1. The sorting of RFC 6724 keeps that order.
func newLoopbackResolver() *net.Resolver {
	const questionEnd, typeA = 2 + 12 + len("\x04time\x07example\x00") + 4, 1
	answerQuery := func(connection net.Conn) {
		defer connection.Close()
		message := make([]byte, 512)
		if _, err := io.ReadAtLeast(connection, message, questionEnd); err != nil {
			return
		}
		// After the length: the flags of a response, and no additional record.
		message = message[:questionEnd]
		message[4], message[5], message[13] = 0x81, 0x80, 0
		if message[questionEnd-3] == typeA {
			record := "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04\x7f\x00\x00"
			message = []byte(string(message) + record + "\x02" + record + "\x01")
			message[9] = 2
		}
		message[1] = byte(len(message) - 2)
		_, _ = connection.Write(message)
	}
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server)
		return client, nil
	}}
}

// openSourceWithTwoAddresses takes the port from address.
func openSourceWithTwoAddresses(t *testing.T, address string) (source *ntpSource, port string) {
	t.Helper()
	_, port, _ = net.SplitHostPort(address)
	source = &ntpSource{counter: &steppedCounter{value: time.Second}, address: net.JoinHostPort("time.example.", port)}
	source.socket.resolver = newLoopbackResolver()
	t.Cleanup(source.socket.closeConnection)
	return source, port
}

func TestRefusedQueryIsRepeatedAtTheNextAddress(t *testing.T) {
	source, _ := openSourceWithTwoAddresses(t, startEchoServer(t, 1))
	if _, err := source.ReadSample(t.Context()); err != nil || len(source.socket.failedAddresses) != 1 {
		t.Errorf("error is %v and failedAddresses %v, expected none and the first", err, source.socket.failedAddresses)
	}
}

func TestSilentAddressIsLeftAfterSeveralTimeouts(t *testing.T) {
	source, port := openSourceWithTwoAddresses(t, startEchoServer(t, 1))
	silent := requireValue(net.ListenPacket("udp", net.JoinHostPort("127.0.0.2", port)))
	defer silent.Close()
	for range maxTimeoutCount {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		if _, err := source.ReadSample(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error is %v, expected a timeout", err)
		}
		cancel()
	}
	if _, err := source.ReadSample(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestQueryEndsIfAllAddressesRefuseIt(t *testing.T) {
	// A connected socket reserves the port, and refuses other peers.
	reserved := requireValue(net.Dial("udp", startEchoServer(t, 1)))
	defer reserved.Close()
	source, _ := openSourceWithTwoAddresses(t, reserved.LocalAddr().String())
	for range 3 {
		if _, err := source.ReadSample(t.Context()); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("error is %v, expected %v", err, syscall.ECONNREFUSED)
		}
	}
}
