package timestamping

import "encoding/asn1"

// certificateSetPath has the child indexes from a TimeStampResp through its ContentInfo to the certificates of the SignedData.
var certificateSetPath = []int{1, 1, 0, 3}

// removeOtherCertificates returns response without the entries of its unsigned CertificateSet that are no X.509 certificates, such as
// the attribute certificate of a time audit (section 10.2.2 of RFC 5652). The parser of pkcs7 fails on those.
func removeOtherCertificates(response []byte) []byte {
	return filterElement(response, certificateSetPath)
}

// filterElement keeps only the sequences in the context-specific element at path of data. It returns data if that is not DER.
func filterElement(data []byte, path []int) []byte {
	var parent asn1.RawValue
	trailer, err := asn1.Unmarshal(data, &parent)
	if err != nil || len(trailer) > 0 || len(path) == 0 && parent.Class != asn1.ClassContextSpecific {
		return data
	}
	rest := parent.Bytes
	parent.Bytes, parent.FullBytes = nil, nil
	for index := 0; len(rest) > 0; index++ {
		var child asn1.RawValue
		if rest, err = asn1.Unmarshal(rest, &child); err != nil {
			return data
		}
		if len(path) > 0 && index == path[0] {
			child.FullBytes = filterElement(child.FullBytes, path[1:])
		}
		if len(path) > 0 || child.Class == asn1.ClassUniversal {
			parent.Bytes = append(parent.Bytes, child.FullBytes...)
		}
	}
	filtered, _ := asn1.Marshal(parent) // Every RawValue has an encoding.
	return filtered
}
