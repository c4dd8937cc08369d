package wire

import "github.com/hillcrest-clearing/quorate/evidence"

// MaxChainLength bounds a chain of undelivered links.
const MaxChainLength = 64

// ComputeMaxChainSize bounds the encoded size of a Supply or a LockReply with one chain. A chain
// is never split, and a faulty sender and relay can give each of its links a largest certificate.
func ComputeMaxChainSize(roster *evidence.Roster) int {
	// linkSize covers two entries, two certificate indexes, and a share of the message's header.
	const linkSize = 400
	certificateSize := roster.ComputeMaxCertificateSize()
	// The Summary of a LockReply is shorter than the further certificate of a Supply.
	return int(roster.Limits.WindowBytes) + MaxChainLength*(linkSize+certificateSize) + certificateSize
}
