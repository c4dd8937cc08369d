package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// After the handshake, each direction of a connection is a sequence of frames. Integers are big-endian.
//
//	message:   size u32 (1 to limits.maxMessageSize) | message [size]
//	heartbeat: 0 u32 | flags u8 | probe u32 | echoed probe u32
//
// The upper four bits of flags are a ServiceState.
const (
	frameHeaderSize   = 4
	heartbeatBodySize = 9

	flagSilent        = 1 << 0
	flagDuplicateKey  = 1 << 1
	serviceStateShift = 4
)

var errMalformedFrame = errors.New("malformed frame")

// heartbeat is its sender's view of the connection. It is sent when the connection is idle,
// and whenever a field changes. Both sides start from the zero value.
type heartbeat struct {
	// isSilent means that the sender receives nothing on this connection.
	isSilent bool
	// hasDuplicateKey means that the sender sees two live processes with the recipient's key.
	hasDuplicateKey bool
	// serviceState is the sender's own.
	serviceState ServiceState
	// probe changes when the sender needs proof that the recipient is still alive.
	probe uint32
	// echoedProbe is the latest probe that the sender received.
	echoedProbe uint32
}

func appendMessageHeader(buffer []byte, messageSize int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(messageSize))
}

func appendHeartbeat(buffer []byte, beat heartbeat) []byte {
	flags := byte(beat.serviceState) << serviceStateShift
	if beat.isSilent {
		flags |= flagSilent
	}
	if beat.hasDuplicateKey {
		flags |= flagDuplicateKey
	}
	buffer = append(appendMessageHeader(buffer, 0), flags)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, beat.probe), beat.echoedProbe)
}

// frameHandler consumes the frames that readFrames parses.
type frameHandler interface {
	handleHeartbeat(beat heartbeat)
	// receiveMessage reads exactly messageSize bytes from reader, or fails.
	receiveMessage(reader io.Reader, messageSize int) error
}

// readFrames passes the frames of reader to handler, and returns the first error.
func readFrames(reader io.Reader, maxMessageSize int, handler frameHandler) error {
	buffer := make([]byte, heartbeatBodySize)
	for {
		if _, err := io.ReadFull(reader, buffer[:frameHeaderSize]); err != nil {
			return err
		}
		switch messageSize := binary.BigEndian.Uint32(buffer); {
		case messageSize > uint32(maxMessageSize):
			return fmt.Errorf("%w: message size is %d, expected at most %d",
				errMalformedFrame, messageSize, maxMessageSize)
		case messageSize > 0:
			if err := handler.receiveMessage(reader, int(messageSize)); err != nil {
				return err
			}
		default:
			beat, err := readHeartbeatBody(reader, buffer)
			if err != nil {
				return err
			}
			handler.handleHeartbeat(beat)
		}
	}
}

func readHeartbeatBody(reader io.Reader, body []byte) (heartbeat, error) {
	if _, err := io.ReadFull(reader, body); err != nil {
		return heartbeat{}, err
	}
	const validFlags = flagSilent | flagDuplicateKey
	flags, serviceState := body[0]&(1<<serviceStateShift-1), ServiceState(body[0]>>serviceStateShift)
	if serviceState >= serviceStateCount {
		return heartbeat{}, fmt.Errorf("%w: service state is %d, expected less than %d", errMalformedFrame, serviceState, serviceStateCount)
	}
	if flags&^validFlags != 0 {
		return heartbeat{}, fmt.Errorf("%w: heartbeat flags are %#x, expected a subset of %#x", errMalformedFrame, flags, validFlags)
	}
	return heartbeat{
		isSilent: flags&flagSilent != 0, hasDuplicateKey: flags&flagDuplicateKey != 0, serviceState: serviceState,
		probe: binary.BigEndian.Uint32(body[1:]), echoedProbe: binary.BigEndian.Uint32(body[5:]),
	}, nil
}
