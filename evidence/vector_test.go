package evidence_test

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var shouldUpdateVectors = flag.Bool("update-vectors", false, "rewrite the subdirectories of testdata/vectors")

// The vectors of version 1 are as the release of that version wrote them.
const version1Directory, version2Directory = "testdata/vectors", "testdata/vectors/v2"

var vectorDirectories = []string{version1Directory, version2Directory}

// vector is a file of evidence with the verdict that every verifier must give it.
type vector struct {
	File        string `json:"file"`
	Description string `json:"description"`
	Verdict     string `json:"verdict"`
	// Error is part of this package's error message. Other verifiers may word theirs differently.
	Error string `json:"error,omitempty"`
	data  []byte
}

type signatureVector struct {
	Description string             `json:"description"`
	Key         evidence.PublicKey `json:"key"`
	Message     evidence.HexBytes  `json:"message"`
	Signature   evidence.Signature `json:"signature"`
	IsValid     bool               `json:"valid"`
}

// vectorIndex is index.json.
type vectorIndex struct {
	RosterDigest   evidence.Digest      `json:"roster_digest"`
	Files          []vector             `json:"files"`
	Signatures     []signatureVector    `json:"signatures,omitempty"`
	InvalidKeys    []evidence.PublicKey `json:"invalid_keys,omitempty"`
	Cutoffs        []cutoffVector       `json:"cutoffs,omitempty"`
	Completeness   []completenessVector `json:"completeness,omitempty"`
	OutsideHistory []outsideVector      `json:"outside_history,omitempty"`
	Periods        []periodVector       `json:"periods,omitempty"`
}

func readVectorFile(directory, name string) []byte {
	return requireValue(os.ReadFile(filepath.Join(directory, name)))
}

func readVectorIndex(directory string) (index vectorIndex) {
	requireSuccess(json.Unmarshal(readVectorFile(directory, "index.json"), &index))
	return index
}

func generateVectorFiles() map[string][]byte {
	h := newSampleHistory()
	rosterFile := requireValue(evidence.NewRosterFile(h.RosterTerms, slices.Repeat([]string{"127.0.0.1:7000"}, 4)))
	for _, key := range h.IdentityKeys {
		requireValue(rosterFile.Sign(key))
	}
	index := vectorIndex{
		RosterDigest: h.GetDigest(), InvalidKeys: listInvalidKeys(),
		Files: slices.Concat(listValidProofs(h), listAmbiguousProofs(h), listForgedProofs(h), listFaultySenderProofs(),
			listEquivocations(h), listExports(h), listReleaseFiles(), listCheckpointFiles(), listArchiveFiles(h)),
		Cutoffs: listCutoffVectors(), Completeness: listCompletenessVectors(),
	}
	for _, signer := range listCraftedSigners(h.NodeKeys[0]) {
		check := signCheck(signer, 0, "crafted")
		index.Signatures = append(index.Signatures, signatureVector{
			signer.description, h.Members[0].NodeKey, check.Message, check.Signature, signer.isValid,
		})
	}
	files := map[string][]byte{"roster.json": requireValue(rosterFile.Encode()), "index.json": encodeJSON(index)}
	for _, vector := range index.Files {
		files[vector.File] = vector.data
	}
	return files
}

// Evidence is verified for years, so a change to a committed vector needs a new format version.
func TestEncodersReproduceTheVectors(t *testing.T) {
	compareVectorFiles(t, version2Directory, generateVectorFiles())
}

func compareVectorFiles(t *testing.T, directory string, files map[string][]byte) {
	t.Helper()
	for name, data := range files {
		if *shouldUpdateVectors {
			requireSuccess(os.WriteFile(filepath.Join(directory, name), data, 0o644))
		}
		if !bytes.Equal(readVectorFile(directory, name), data) {
			t.Errorf("%s differs from what the encoders write", name)
		}
	}
}

func TestVectorsKeepTheirVerdict(t *testing.T) {
	for _, directory := range vectorDirectories {
		t.Run(directory, func(t *testing.T) { checkVectors(t, directory) })
	}
}

func checkVectors(t *testing.T, directory string) {
	t.Helper()
	index, rosterFile := readVectorIndex(directory), requireValue(evidence.ParseRosterFile(readVectorFile(directory, "roster.json")))
	roster := rosterFile.Roster
	if err := rosterFile.Verify(); err != nil || roster.GetDigest() != index.RosterDigest {
		t.Fatalf("roster has digest %s and error %v, expected digest %s", roster.GetDigest(), err, index.RosterDigest)
	}
	for _, vector := range index.Files {
		t.Run(vector.File, func(t *testing.T) {
			if err := verifyFile(roster, readVectorFile(directory, vector.File)); classifyError(err) != vector.Verdict {
				t.Errorf("error is %v, expected the verdict %s", err, vector.Verdict)
			} else if err != nil {
				checkErrorContains(t, err, vector.Error)
			}
		})
	}
	for _, vector := range index.Signatures {
		if roster.VerifySignature(evidence.SignatureCheck{Message: vector.Message, Signature: vector.Signature}) != vector.IsValid {
			t.Errorf("%s: verdict is %t", vector.Description, !vector.IsValid)
		}
	}
	for _, key := range index.InvalidKeys {
		terms := roster.RosterTerms
		terms.Members = []evidence.Member{{Name: "a", LegalName: "A", IdentityKey: terms.Members[0].IdentityKey, NodeKey: key}}
		_, err := evidence.NewRoster(terms)
		checkErrorContains(t, err, "not the canonical encoding of a point of prime order")
	}
}

// checkVectorDirectory compares directory with the generated index, and holds both verifiers to its results.
func checkVectorDirectory(t *testing.T, directory string, trusted *evidence.RosterFile, index vectorIndex) {
	t.Helper()
	files := map[string][]byte{"roster.json": requireValue(trusted.Encode()), "index.json": encodeJSON(index)}
	for _, vector := range index.Files {
		files[vector.File] = vector.data
		if err := verifyEvidence(trusted, vector.data); classifyError(err) != vector.Verdict {
			t.Errorf("%s: error is %v, expected the verdict %s", vector.File, err, vector.Verdict)
		} else if err != nil {
			checkErrorContains(t, err, vector.Error)
		}
	}
	for _, expected := range index.Completeness {
		if actual := encodeJSON(computeProvenPeriod(trusted, files[expected.File])); !bytes.Equal(actual, encodeJSON(expected.Proven)) {
			t.Errorf("%s: result is %s, expected %s", expected.File, actual, encodeJSON(expected.Proven))
		}
	}
	for _, expected := range index.OutsideHistory {
		if actual := listOutsideHistory(trusted, files[expected.File]); !slices.Equal(actual, expected.Ranges) {
			t.Errorf("%s: %v is outside the retained history, expected %v", expected.File, actual, expected.Ranges)
		}
	}
	compareVectorFiles(t, directory, files)
	checkSecondVerifier(t, filepath.Join(directory, "roster.json"), filepath.Join(directory, "index.json"))
}
