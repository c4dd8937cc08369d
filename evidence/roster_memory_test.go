package evidence_test

import (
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
