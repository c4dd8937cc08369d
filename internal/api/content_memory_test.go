package api

import (
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/jsonlimit/jsonlimittest"
)

func TestMisplacedObjectTakesLittleMemory(t *testing.T) {
	manyNames := jsonlimittest.BuildLargeObject()
	for field, member := range map[string]string{
		"body":             `"body":` + manyNames,
		"id":               `"id":[` + manyNames + "]",
		"not_after":        `"not_after":` + manyNames,
		"refs[0].sequence": `"refs":[{"sequence":` + manyNames + "}]",
	} {
		jsonlimittest.RequireCheapRefusal(t, `{"bulletins":[{`+member+"}]}", func(data []byte) error {
			_, err := new(Server).decodeBatch(data)
			if err != nil && !strings.Contains(err.Error(), "bulletins[0]."+field+" is an") {
				t.Errorf("error is %q, expected the kind of field %s", err, field)
			}
			return err
		})
	}
}
