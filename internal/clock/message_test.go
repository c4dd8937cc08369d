package clock

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

// collectMessages returns the encoding of one message of each kind, from a simulated group of 4.
func collectMessages(tb testing.TB) map[reflect.Type][]byte {
	tb.Helper()
	s, messages := startGroup(tb, 4), map[reflect.Type][]byte{}
	for _, host := range s.hosts {
		host.tamper = func(_ int, message Message) (Message, time.Duration) {
			messages[reflect.TypeOf(message)] = EncodeMessage(message)
			return message, 0
		}
	}
	s.runForDuration(2 * time.Second)
	s.startHosts(s.hosts[:1])
	s.runForDuration(2 * time.Second)
	if expected := kindPong - kindOpen + 1; len(messages) != expected {
		tb.Fatalf("the group sent %d kinds of message, expected %d", len(messages), expected)
	}
	return messages
}

func TestParseMessageRejectsTruncationAndTrailingBytes(t *testing.T) {
	roster := newSimulation(t, 4, 1).roster
	for kind, data := range collectMessages(t) {
		for size := range data {
			if _, err := ParseMessage(roster, data[:size]); err == nil {
				t.Errorf("%s parses when truncated to %d of %d bytes", kind, size, len(data))
			}
		}
		if _, err := ParseMessage(roster, append(data, 0)); err == nil {
			t.Errorf("%s parses with a trailing byte", kind)
		}
	}
}

// FuzzMessage checks that a message has one encoding, and that no message of a
// faulty member makes an honest node panic or serve wrong time.
func FuzzMessage(f *testing.F) {
	for _, data := range collectMessages(f) {
		f.Add(data, uint16(0))
		f.Add(data, uint16(500))
	}
	roster := newSimulation(f, 4, 1).roster
	f.Fuzz(func(t *testing.T, data []byte, delayMicroseconds uint16) {
		message, err := ParseMessage(roster, data)
		if err != nil {
			return
		}
		if encoded := EncodeMessage(message); !bytes.Equal(encoded, data) {
			t.Fatalf("message %x encodes as %x", data, encoded)
		}
		s := startGroup(t, 4)
		s.hosts[0].isFaulty = true
		for _, host := range s.hosts {
			host.forceRound()
			s.hosts[0].sendMessage(max(host.index, 1), message, time.Duration(delayMicroseconds)*time.Microsecond)
		}
		s.expectService(time.Second)
	})
}
