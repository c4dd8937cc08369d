package timesource

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

var errOutsideValidity = errors.New("the server's time is outside the validity of its certificate")

// validityPeriod is the period in which all certificates of a chain are valid.
type validityPeriod struct{ notBefore, notAfter time.Time }

func computeValidity(chain []*x509.Certificate) validityPeriod {
	return validityPeriod{
		notBefore: slices.MaxFunc(chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore,
		notAfter:  slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,
	}
}

// verifiedLeaf is a server's certificate. Several chains can lead to it, of which one is known to be valid in validity.
type verifiedLeaf struct {
	leaf     *x509.Certificate
	options  x509.VerifyOptions
	validity validityPeriod
}

// selectChain sets validity to that of the chain that is valid at trialTime, and for longest.
func (v *verifiedLeaf) selectChain(trialTime time.Time) error {
	v.options.CurrentTime = trialTime
	chains, err := v.leaf.Verify(v.options)
	if err == nil {
		v.validity = computeValidity(slices.MaxFunc(chains, func(a, b []*x509.Certificate) int {
			return computeValidity(a).notAfter.Compare(computeValidity(b).notAfter)
		}))
	}
	return err
}

func (v *verifiedLeaf) checkTime(serverTime time.Time) error {
	if p := v.validity; (serverTime.Before(p.notBefore) || serverTime.After(p.notAfter)) && v.selectChain(serverTime) != nil {
		return fmt.Errorf("%w: it is %s, expected %s to %s; renew the certificate, or repair the server's clock", errOutsideValidity,
			serverTime.UTC().Format(time.RFC3339), p.notBefore.Format(time.RFC3339), p.notAfter.Format(time.RFC3339))
	}
	return nil
}

// verifyCertificates checks that presented, a leaf and its intermediates, is valid for host at some time.
// The host's wall clock can be wrong, so the caller checks each of the server's times instead (RFC 8915, section 8.5).
func verifyCertificates(presented []*x509.Certificate, roots *x509.CertPool, host string) (*verifiedLeaf, error) {
	options := x509.VerifyOptions{DNSName: host, Roots: roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verified, common := &verifiedLeaf{leaf: presented[0], options: options}, computeValidity(presented)
	var firstError error
	// The later times apply if an intermediate or the root was renewed after it had signed the leaf.
	for _, trialTime := range []time.Time{verified.leaf.NotBefore, common.notBefore, common.notAfter} {
		err := verified.selectChain(trialTime)
		if err == nil {
			return verified, nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, fmt.Errorf("%w; check the host in time_source, and nts_ca_file", firstError)
}

// readRoots returns the certificates in the file at path. For an empty path it returns nil, which selects the host's roots.
func readRoots(path string) (roots *x509.CertPool, err error) {
	if path == "" {
		return roots, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("nts_ca_file: %w", err)
	}
	if roots = x509.NewCertPool(); !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("nts_ca_file %s has no PEM certificate", path)
	}
	return roots, nil
}
