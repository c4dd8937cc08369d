package transport

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// frameEncoder encodes the frames that it receives.
type frameEncoder struct{ encoded []byte }

func (e *frameEncoder) handleHeartbeat(beat heartbeat) { e.encoded = appendHeartbeat(e.encoded, beat) }

func (e *frameEncoder) receiveMessage(reader io.Reader, messageSize int) error {
	if messageSize < 1 || messageSize > MaxMessageSize {
		panic("messageSize is out of range")
	}
	var message bytes.Buffer
	if _, err := io.CopyN(&message, reader, int64(messageSize)); err != nil {
		return err
	}
	e.encoded = append(appendMessageHeader(e.encoded, messageSize), message.Bytes()...)
	return nil
}

var malformedFrames = map[string][]byte{
	"oversized message":     appendMessageHeader(nil, MaxMessageSize+1),
	"maximum size field":    {0xff, 0xff, 0xff, 0xff},
	"unknown service state": {0, 0, 0, 0, 0xf0, 0, 0, 0, 0, 0, 0, 0, 0},
	"unknown flag":          {0, 0, 0, 0, 4, 0, 0, 0, 0, 0, 0, 0, 0},
}

// FuzzReadFrames checks that accepted frames have one encoding, however the input is split into reads.
func FuzzReadFrames(f *testing.F) {
	f.Add(appendHeartbeat(append(appendMessageHeader(nil, 2), 1, 2), heartbeat{isSilent: true, probe: 1, echoedProbe: 2}))
	f.Add(appendHeartbeat(nil, heartbeat{hasDuplicateKey: true, serviceState: StateSourceFailed}))
	f.Add(appendMessageHeader(nil, MaxMessageSize))
	for _, frame := range malformedFrames {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var whole, split frameEncoder
		err := readFrames(bytes.NewReader(input), MaxMessageSize, &whole)
		if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, errMalformedFrame) {
			t.Fatalf("error is %v, expected the end of input or a malformed frame", err)
		}
		if !bytes.HasPrefix(input, whole.encoded) {
			t.Fatalf("frames encode to %x, expected a prefix of %x", whole.encoded, input)
		}
		splitError := readFrames(iotest.OneByteReader(bytes.NewReader(input)), MaxMessageSize, &split)
		if !bytes.Equal(split.encoded, whole.encoded) || splitError.Error() != err.Error() {
			t.Fatalf("one-byte reads give %x and %v, expected %x and %v", split.encoded, splitError, whole.encoded, err)
		}
	})
}

func TestMalformedFrameClosesTheConnection(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	for name, frame := range malformedFrames {
		node := startNode(t, group, 0, withoutLiveness)
		stream := dialAsMember(t, group, 1, node)
		_, err := stream.Write(frame)
		requireNoError(t, err)
		requireClosed(t, stream)
		node.waitForError(t, 1, errMalformedFrame.Error())
		if count := node.getStatus(1).InvalidMessages; count != 1 {
			t.Errorf("%s: InvalidMessages is %d, expected 1", name, count)
		}
	}
}
