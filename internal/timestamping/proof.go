package timestamping

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Proof is what the tokens of some files prove.
type Proof struct {
	// ExistedBy is the time of the token at TokenPath. Each file has a token of that time or an earlier one.
	ExistedBy Time   `json:"existed_by"`
	TokenPath string `json:"token"`
	Authority string `json:"authority"`
	// RenewalCount is the number of later tokens over that one.
	RenewalCount int `json:"renewal_count"`
	// Expiry is the first time at which the certificate path of a file's last token expires.
	Expiry Time `json:"renew_by"`
	// Warnings name the tokens that do not count.
	Warnings []string `json:"-"`
}

// ProveExistence returns the earliest time by which tokens under roots prove that all the files at paths existed.
// It fails if a file has no such token. Neither paths nor roots is empty. It reads no clock.
func ProveExistence(roots *x509.CertPool, paths []string, getDigest func(path string) (evidence.Digest, error)) (*Proof, error) {
	digests, earliest := make([]evidence.Digest, len(paths)), map[evidence.Digest]*Proof{}
	for index, path := range paths {
		digest, err := getDigest(path)
		if err != nil {
			return nil, err
		}
		digests[index], earliest[digest] = digest, nil
	}
	var failures []error
	for _, directory := range FindChains(paths) {
		if err := addChainProofs(roots, directory, earliest); err != nil {
			failures = append(failures, err)
		}
	}
	var proofs []*Proof
	for index, digest := range digests {
		if earliest[digest] == nil {
			return nil, errors.Join(append([]error{fmt.Errorf("no valid timestamp token covers %s", paths[index])}, failures...)...)
		}
		proofs = append(proofs, earliest[digest])
	}
	result := *slices.MaxFunc(proofs, func(first, second *Proof) int { return compareTimes(first.ExistedBy, second.ExistedBy) })
	result.Expiry = slices.MinFunc(proofs, func(first, second *Proof) int { return compareTimes(first.Expiry, second.Expiry) }).Expiry
	for _, failure := range failures {
		result.Warnings = append(result.Warnings, failure.Error()+".")
	}
	return &result, nil
}

func compareTimes(first, second Time) int { return time.Time(first).Compare(time.Time(second)) }

// addChainProofs replaces each value of earliest for whose key the chain in directory proves an earlier time.
// It returns the chain's damage, or else the error of the first relevant token that does not count.
func addChainProofs(roots *x509.CertPool, directory string, earliest map[evidence.Digest]*Proof) error {
	firstIndexes := map[evidence.Digest]int{}
	c, err := readChain(directory, func(index int, listed entry) {
		_, isRequired := earliest[listed.digest]
		if _, isKnown := firstIndexes[listed.digest]; isRequired && !isKnown {
			firstIndexes[listed.digest] = index
		}
	})
	if err != nil || len(firstIndexes) == 0 {
		return err
	}
	// A token counts if it is trusted until the next one that counts, which covers it through the digests of those between.
	proofs := make([]*Proof, len(c.tokens)+1) // proofs[index] is by the first token that counts from index on.
	var next *token
	for index, end := len(c.tokens)-1, slices.Min(slices.Collect(maps.Values(firstIndexes))); index >= end; index-- {
		current, later := c.tokens[index], proofs[index+1]
		expiry, cause := current.verifyRenewal(roots, next)
		if cause != nil {
			proofs[index], err = later, c.explainRejection(index, cause)
			continue
		}
		proof := &Proof{
			ExistedBy: Time(current.latest), TokenPath: c.getPath(index, tokenName), Authority: current.signer.Subject.String(),
			Expiry: Time(expiry),
		}
		if later != nil {
			proof.RenewalCount, proof.Expiry = later.RenewalCount+1, later.Expiry
		}
		proofs[index], next = proof, current
	}
	for digest, index := range firstIndexes {
		proof, other := proofs[index], earliest[digest]
		if other == nil || proof != nil && compareTimes(proof.ExistedBy, other.ExistedBy) < 0 {
			earliest[digest] = proof
		}
	}
	return err
}

func (c *chain) explainRejection(index int, cause error) error {
	return fmt.Errorf("%s does not count: %w", c.getPath(index, tokenName), cause)
}
