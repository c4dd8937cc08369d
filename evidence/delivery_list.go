package evidence

import (
	"math"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const noCertificateIndex = math.MaxUint32

// AppendDeliveries appends deliveries with each distinct certificate once:
//
//	certificate count u32 | certificates
//	delivery count u32 | deliveries: ready entry | subject entry | in a three-phase epoch: echo certificate index u32
//	                                 | ready certificate index u32, 0xffffffff if absent
func AppendDeliveries(buffer []byte, deliveries []Delivery) []byte {
	var certificates []*Certificate
	indexes := map[Digest]uint32{}
	for _, delivery := range deliveries {
		for _, certificate := range [...]*Certificate{delivery.Echo, delivery.Certificate} {
			if certificate == nil {
				continue
			}
			if _, exists := indexes[certificate.Digest]; !exists {
				indexes[certificate.Digest] = uint32(len(certificates))
				certificates = append(certificates, certificate)
			}
		}
	}
	buffer = codec.AppendList(buffer, certificates, AppendCertificate)
	return codec.AppendList(buffer, deliveries, func(buffer []byte, delivery Delivery) []byte {
		buffer = AppendEntry(AppendEntry(buffer, delivery.Ready), delivery.Subject)
		if delivery.Echo != nil {
			buffer = codec.AppendUint32(buffer, indexes[delivery.Echo.Digest])
		}
		if delivery.Certificate == nil {
			return codec.AppendUint32(buffer, noCertificateIndex)
		}
		return codec.AppendUint32(buffer, indexes[delivery.Certificate.Digest])
	})
}

// ReadDeliveries reads at most maxCount deliveries in the encoding of AppendDeliveries.
// It checks each link, and that each one with a certificate IsCertified. It verifies neither signatures nor payloads.
func (r *Roster) ReadDeliveries(reader *Reader, maxCount int) []Delivery {
	return r.readLinks(reader, maxCount, r.IsCertified)
}

// ReadLocks is ReadDeliveries that also accepts echo certificates.
func (r *Roster) ReadLocks(reader *Reader, maxCount int) []Delivery {
	return r.readLinks(reader, maxCount, func(lock Delivery) bool { return r.IsEchoed(lock) || r.IsCertified(lock) })
}

func (r *Roster) readLinks(reader *Reader, maxCount int, hasValidCertificate func(Delivery) bool) []Delivery {
	certificates := codec.ReadList(reader, "certificate", 2*maxCount, func() *Certificate { return r.ReadCertificate(reader) })
	readCertificate := func(isOptional bool) *Certificate {
		index := reader.ReadUint32()
		if index < uint32(len(certificates)) {
			return certificates[index]
		} else if !isOptional || index != noCertificateIndex {
			reader.Failf("certificate index is %d, list has %d certificates", index, len(certificates))
		}
		return nil
	}
	return codec.ReadList(reader, "delivery", maxCount, func() (delivery Delivery) {
		ready, subject := ReadEntryOf[*Ready](r, reader), r.ReadEntry(reader)
		var echo *Certificate
		if !r.IsTwoPhase() {
			echo = readCertificate(false)
		}
		if delivery.Certificate = readCertificate(true); reader.Err() != nil {
			return Delivery{}
		}
		var err error
		if delivery.Link, err = r.NewLink(ready, subject, echo); err != nil {
			reader.Failf("link at height %d of sender %d: %w", ready.Height, ready.Sender, err)
		} else if delivery.Certificate != nil && !hasValidCertificate(delivery) {
			reader.Failf("certificate %s does not certify link %s: "+
				"expected its confirmation, or its header in a lock or a three-phase epoch",
				delivery.Certificate.Digest, ready.Digest)
		}
		return delivery
	})
}
