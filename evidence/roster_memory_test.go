package evidence_test

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonlimit/jsonlimittest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestMalformedRosterTakesLittleMemory(t *testing.T) {
	current := testroster.NewGroup(4).NewRosterFile()
	emptyObjects, manyNames := "["+strings.Repeat("{},", 1<<20)+"{}]", jsonlimittest.BuildLargeObject()
	longString := `"` + strings.Repeat("\x7f", 3<<20) + `"`
	for name, member := range map[string]string{
		"members":           `"members":` + emptyObjects,
		"approvals":         `"approvals":` + emptyObjects,
		"heads":             `"previous_closing":{"heads":` + emptyObjects + "}",
		"votes":             `"previous_closing":{"votes":` + emptyObjects + "}",
		"predecessors":      `"predecessors":` + emptyObjects,
		"many short lists":  `"predecessors":[` + strings.Repeat(`{"members":[`+strings.Repeat("{},", 999)+"{}]},", 1000) + "{}]",
		"object for number": `"epoch":` + manyNames,
		"object for digest": `"cluster_id":[` + manyNames + "]",
		"long name":         longString + ":1",
		"long member name":  `"epoch":1,"members":[{"name":` + longString + "}]",
		"long time":         `"previous_closing":{"expiry":` + longString + "}",
		"long format":       `"format":` + longString,
		"unknown member":    `"other":` + manyNames,
	} {
		t.Run(name, func(t *testing.T) {
			jsonlimittest.RequireCheapRefusal(t, `{"format":"quorate-roster","format_version":1,`+member+"}", func(data []byte) error {
				_, err := evidence.ParseRosterFile(data)
				return err
			})
			jsonlimittest.RequireCheapRefusal(t, "{"+member+"}", func(data []byte) error {
				_, err := current.ParseSuccessor(data)
				return err
			})
		})
	}
}

func TestMalformedProofTakesLittleMemory(t *testing.T) {
	trusted := testroster.NewGroup(4).NewRosterFile()
	emptyObjects, manyNames := "["+strings.Repeat("{},", 1<<20)+"{}]", jsonlimittest.BuildLargeObject()
	for name, member := range map[string]string{
		"rosters":           `"rosters":` + emptyObjects,
		"padded rosters":    `"rosters":[` + strings.Repeat("{},"+strings.Repeat(" ", 100), 1<<15) + "{}]",
		"ready entries":     `"ready_entries":` + emptyObjects,
		"votes":             `"confirmation_certificate":{"votes":` + emptyObjects + "}",
		"refs":              `"bulletin":{"refs":` + emptyObjects + "}",
		"headers":           `"bulletin":{"headers":` + strings.ReplaceAll(manyNames, ":0", `:""`) + "}",
		"object for number": `"batch":{"count":` + manyNames + "}",
		"unknown members":   strings.Trim(manyNames, "{}"),
		"long name":         `"` + strings.Repeat("x", 3<<20) + `":1`,
	} {
		t.Run(name, func(t *testing.T) {
			jsonlimittest.RequireCheapRefusal(t, `{"format":"quorate-proof","format_version":3,`+member+"}", func(data []byte) error {
				_, err := trusted.VerifyProof(data)
				return err
			})
		})
	}
}

// The batch has 8,000 empty bulletins, and its certificate has an invalid signature.
func TestUnsignedSegmentYieldsNoRecords(t *testing.T) {
	h := newTwoPhaseHistory()
	h.deliverEntries(h.signBatch(0, make([]evidence.Content, 8000)...))
	h.deliveries[len(h.deliveries)-1].Certificate.Votes[0].Signature[0]++
	export := h.writeExport(h.getFullManifest())
	jsonlimittest.RequireCheapRefusal(t, string(export), func(data []byte) error {
		_, err := h.VerifyExport(bytes.NewReader(data), func(*evidence.ExportedBulletin) error { return nil })
		return err
	})
}

// Each key that signs a closing needs a table of 32 KiB.
func TestEpochsOfAnotherGroupAreNotDecoded(t *testing.T) {
	trusted, foreign := testroster.NewGroup(5).NewRosterFile(), testroster.NewFirstEpoch(4)
	for range 100 {
		foreign = foreign.Adopt(foreign.NewSuccessor(nil, []string{"node-0", "node-1", "node-2"}), foreign.GetStartHeads(), startTime)
	}
	roster, proof := requireValue(foreign.File.Encode()), newEpochHistory(foreign, foreign.GetStartHeads()).encodeLastProof()
	// The last epoch is invalid, so another error shows that it was decoded.
	_, err := trusted.ParseGroupFile(bytes.Replace(roster, []byte(`"epoch": 101`), []byte(`"epoch": 102`), 1))
	checkErrorContains(t, err, "of another cluster")
	_, err = trusted.VerifyProof(bytes.Replace(proof, []byte(`"epoch": 101`), []byte(`"epoch": 102`), 1))
	checkErrorContains(t, err, "of another cluster")
}

// A reader without a trusted roster decodes every epoch. The 600 keys that sign the closings have over 18 MiB of tables.
func TestParsedEpochsRetainNoKeyTables(t *testing.T) {
	foreign := testroster.NewFirstEpoch(4)
	for range 200 {
		foreign = foreign.Adopt(foreign.NewSuccessor(nil, []string{"node-0", "node-1", "node-2"}), foreign.GetStartHeads(), startTime)
	}
	text := requireValue(foreign.File.Encode())
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	file := requireValue(evidence.ParseRosterFile(text))
	runtime.GC()
	runtime.ReadMemStats(&after)
	if size := int64(after.HeapAlloc) - int64(before.HeapAlloc); size > 8*int64(len(text)) {
		t.Errorf("the file of %d bytes retains %d, expected at most 8 times its size", len(text), size)
	}
	requireSuccess(file.Verify())
}
