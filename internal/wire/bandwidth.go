package wire

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// ProbePaddingSize is the size of the padding of a BandwidthProbe.
const ProbePaddingSize = 64 << 10

// BandwidthProbe is one message of a packet pair. The first has no padding.
type BandwidthProbe struct {
	IsPadded bool
	// Nonce follows the padding, so that no report can precede it.
	Nonce uint64
}

// GetKind returns KindBandwidthProbe.
func (*BandwidthProbe) GetKind() Kind { return KindBandwidthProbe }

// is padded u8 | if padded: padding [ProbePaddingSize] | nonce u64
func (m *BandwidthProbe) appendFields(buffer []byte) []byte {
	if buffer = codec.AppendBool(buffer, m.IsPadded); m.IsPadded {
		buffer = codec.AppendUint64(append(buffer, make([]byte, ProbePaddingSize)...), m.Nonce)
	}
	return buffer
}

func (m *BandwidthProbe) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	if m.IsPadded = reader.ReadBool(); m.IsPadded {
		reader.ReadBytes(ProbePaddingSize)
		m.Nonce = reader.ReadUint64()
	}
}

// BandwidthReport answers a pair of BandwidthProbes.
type BandwidthReport struct {
	Nonce uint64
	// Dispersion is the time between their arrivals. It is not negative.
	Dispersion time.Duration
}

// GetKind returns KindBandwidthReport.
func (*BandwidthReport) GetKind() Kind { return KindBandwidthReport }

// nonce u64 | dispersion i64
func (m *BandwidthReport) appendFields(buffer []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(buffer, m.Nonce), uint64(m.Dispersion))
}

func (m *BandwidthReport) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = reader.ReadUint64()
	if m.Dispersion = time.Duration(reader.ReadUint64()); m.Dispersion < 0 {
		reader.Failf("dispersion is %s, expected at least 0", m.Dispersion)
	}
}
