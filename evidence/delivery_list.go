package evidence

import (
	"math"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const noCertificateIndex = math.MaxUint32

// AppendDeliveries appends deliveries with each distinct certificate once:
//
//	certificate count u32 | certificates
//	delivery count u32 | deliveries: ready entry | subject entry | echo certificate index u32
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
		buffer = codec.AppendUint32(buffer, indexes[delivery.Echo.Digest])
		if delivery.Certificate == nil {
			return codec.AppendUint32(buffer, noCertificateIndex)
		}
		return codec.AppendUint32(buffer, indexes[delivery.Certificate.Digest])
	})
}

// ReadDeliveries reads at most maxCount deliveries in the encoding of AppendDeliveries.
// It checks each link and that each certificate certifies its ready entry or the confirmation of it.
// It verifies neither signatures nor payloads.
func (r *Roster) ReadDeliveries(reader *Reader, maxCount int) []Delivery {
	certificates := codec.ReadList(reader, "certificate", 2*maxCount, func() *Certificate { return r.ReadCertificate(reader) })
	return codec.ReadList(reader, "delivery", maxCount, func() Delivery {
		ready, subject := ReadEntryOf[*Ready](r, reader), r.ReadEntry(reader)
		echoIndex, readyIndex, count := reader.ReadUint32(), reader.ReadUint32(), uint32(len(certificates))
		if echoIndex >= count || (readyIndex >= count && readyIndex != noCertificateIndex) {
			reader.Failf("certificate indexes are %d and %d, list has %d certificates", echoIndex, readyIndex, count)
		}
		if reader.Err() != nil {
			return Delivery{}
		}
		link, err := r.NewLink(ready, subject, certificates[echoIndex])
		if err != nil {
			reader.Failf("link at height %d of sender %d: %w", ready.Height, ready.Sender, err)
		}
		if readyIndex == noCertificateIndex {
			return Delivery{Link: link}
		}
		delivery := Delivery{Link: link, Certificate: certificates[readyIndex]}
		if err == nil && !r.IsCertified(delivery) {
			reader.Failf("certificate at index %d does not certify ready entry %s or its confirmation", readyIndex, ready.Digest)
		}
		return delivery
	})
}
