package wal

import (
	"crypto/subtle"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// Until the next checkpoint, the log is the only record of this node's locks and
// delivery order, which no peer can restore. So each of its frames is split into at
// most maxStripeCount stripes, and followed by their XOR, which corrects any damage within one.
const (
	maxStripeCount = 64
	// SectorSize is the least size of a stripe.
	SectorSize = 512
)

// computeStripeSize returns the stripe size for a frame, and the frame's size with its parity.
func computeStripeSize(frameSize int64) (stripeSize, totalSize int64) {
	stripeSize = framing.RoundUp(frameSize, maxStripeCount*SectorSize) / maxStripeCount
	return stripeSize, framing.RoundUp(frameSize, stripeSize) + stripeSize
}

// addStripes XORs every stripe of data into sum, which has the size of a stripe.
func addStripes(sum, data []byte) {
	for stripe := range slices.Chunk(data, len(sum)) {
		subtle.XORBytes(sum, sum, stripe)
	}
}

// appendParity pads frame to whole stripes and appends their XOR.
func appendParity(frame []byte) []byte {
	frameSize := int64(len(frame))
	stripeSize, totalSize := computeStripeSize(frameSize)
	frame = append(frame, make([]byte, totalSize-frameSize)...)
	addStripes(frame[totalSize-stripeSize:], frame[:frameSize])
	return frame
}

// correctFrame returns the body of the frame at offset if one corrected stripe makes its checksum
// match. data is the output of appendParity, with an intact size field, and is modified.
func correctFrame(seed framing.Seed, data []byte, offset int64) (body []byte, isCorrected bool) {
	stripeSize, _ := computeStripeSize(framing.ParseFrameSize(data))
	difference := make([]byte, stripeSize)
	addStripes(difference, data)
	for stripe := range slices.Chunk(data, int(stripeSize)) {
		subtle.XORBytes(stripe, stripe, difference)
		if body, err := seed.ParseFrame(data, offset); err == nil {
			return body, true
		}
		subtle.XORBytes(stripe, stripe, difference)
	}
	return nil, false
}
