package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestTableHasOneRowForEachVariant(t *testing.T) {
	var output strings.Builder
	if err := (options{memberCounts: []int{16}}).compareSchemes(&output); err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(output.String(), "\n16 "); count != len(listVariants()) {
		t.Errorf("row count is %d, expected %d:\n%s", count, len(listVariants()), output.String())
	}
}

func TestInvalidCertificateIsRejected(t *testing.T) {
	group := testroster.NewGroup(16)
	for _, tested := range listVariants() {
		s := tested.newScheme(group)
		votes := tested.signQuorum(s, group.GetQuorumSize())
		falsified, _ := falsifyVotes(s, votes, 1)
		if s.verifyCertificate(s.buildCertificate(falsified)) || s.verifyCertificate(s.buildCertificate(votes[1:])) {
			t.Errorf("%s accepts an invalid vote or q-1 votes, expected a rejection", tested.name)
		}
	}
}

func TestLibrariesBuildTheSameCertificate(t *testing.T) {
	group := testroster.NewGroup(16)
	var expected []byte
	for _, library := range blsLibraries {
		s := library.newScheme(group)
		certificate := s.buildCertificate(variant{intervalCount: 3}.signQuorum(s, group.GetQuorumSize()))
		if expected != nil && !bytes.Equal(certificate, expected) {
			t.Errorf("certificate of %s is %x, expected %x", library.name, certificate, expected)
		}
		expected = certificate
	}
}
