package api

import (
	"runtime"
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

func TestLongFieldNameIsRefusedWithoutACopy(t *testing.T) {
	name := strings.Repeat("n", 14<<20)
	for _, template := range []string{
		`{"NAME":0}`, `{"bulletins":[{"NAME":0}]}`, `{"bulletins":[{"\u0041NAME"`, `{"bulletins":[{"headers":{"NAME":0}}]}`,
		`{"bulletins":[{"refs":[{"NAME":0}]}]}`, `{"bulletins":[{"id":"a","id":"a","NAME":0}]}`,
	} {
		var before, after runtime.MemStats
		data := []byte(strings.Replace(template, "NAME", name, 1))
		runtime.ReadMemStats(&before)
		_, err := new(Server).decodeBatch(data)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > uint64(len(data))/2 {
			t.Errorf("%s: %d bytes take %d with the error %.200v, expected an error and no copy", template, len(data), allocatedBytes, err)
		}
	}
}
