package acceptance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func writeTemporaryFile(t *testing.T, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func saveProof(t *testing.T, n *node, expected record) string {
	t.Helper()
	result := n.sendRequest(expected.getPath()+"/proof", "")
	checkEqual(t, "bulletin of the proof", decodeResponse[struct{ Bulletin record }](t, result, http.StatusOK).Bulletin, expected)
	return writeTemporaryFile(t, result.body)
}

// visitAlterations calls visit with each copy of value that has one leaf changed or one array shortened.
func visitAlterations(pointer string, value any, visit func(pointer string, altered any)) {
	switch value := value.(type) {
	case object:
		for name, member := range value {
			visitAlterations(pointer+"/"+name, member, func(pointer string, altered any) {
				value[name] = altered
				visit(pointer, value)
				value[name] = member
			})
		}
	case []any:
		for index, item := range value {
			visit(fmt.Sprint(pointer, "/", index, " removed"), slices.Delete(slices.Clone(value), index, index+1))
			visitAlterations(fmt.Sprint(pointer, "/", index), item, func(pointer string, altered any) {
				visit(pointer, slices.Replace(slices.Clone(value), index, index+1, altered))
			})
		}
	case float64:
		visit(pointer, value+1)
	case string:
		// Changing the last digit keeps the syntax of a time, a hexadecimal string or a member name.
		altered := []byte(value + "0")
		if index := strings.LastIndexAny(value, "0123456789"); index >= 0 {
			altered = []byte(value)
			altered[index] ^= 1
		}
		visit(pointer, string(altered))
	}
}

func TestVerifyRejectsEveryAlteration(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	content := object{"id": "a", "topic": "halt", "body": "XYZ halted", "headers": object{"k": "v"}, "refs": []reference{{"node-1", 1}}}
	records := append(c.nodes[0].publishBatch(t, object{"body": ""}, content, object{"body_base64": []byte{0xff}}),
		publishAlternately(t, c, 2)...)
	for _, published := range records {
		runCommand(t, 0, "verify", "--roster", c.rosterPath, saveProof(t, c.nodes[2], published))
	}
	proofPath, exportPath := saveProof(t, c.nodes[3], records[1]), filepath.Join(t.TempDir(), "export")
	runCommand(t, 0, "export", "--config", c.nodes[3].getPath("config.toml"), "--output", exportPath)
	killNodes(c.nodes...)
	runCommand(t, 0, "verify", "--roster", c.rosterPath, exportPath)
	checkExitCode := func(description string, data []byte, expected int) {
		t.Helper()
		exitCode, _, _ := captureCommand(t, "verify", "--roster", c.rosterPath, writeTemporaryFile(t, data))
		checkEqual(t, "exit code for "+description, exitCode, expected)
	}

	var proof object
	requireNoError(t, json.Unmarshal(readFile(t, proofPath), &proof))
	checkExitCode("a reordered proof", []byte(encodeJSON(proof)), 0)
	visitAlterations("", proof, func(pointer string, altered any) {
		if pointer != "/format_version" {
			checkExitCode(pointer, []byte(encodeJSON(altered)), 1)
		}
	})
	for version, expected := range map[int]int{1: 1, 2: 1, 4: 2, 99: 2} { // An unknown version is unreadable input.
		proof["format_version"] = version
		checkExitCode(fmt.Sprint("format version ", version), []byte(encodeJSON(proof)), expected)
	}

	const magicSize = 9 // an export without its magic and version is unreadable input
	export := readFile(t, exportPath)
	for range 60 {
		offset := magicSize + rand.IntN(len(export)-magicSize)
		checkExitCode(fmt.Sprint("export byte ", offset), slices.Replace(slices.Clone(export), offset, offset+1, export[offset]^1), 1)
		checkExitCode(fmt.Sprint("export length ", offset), export[:offset], 1)
	}
	checkExitCode("an export with another body", bytes.Replace(export, []byte("XYZ"), []byte("ABC"), 1), 1)
	checkExitCode("an extended export", append(export, '\n'), 1)
	checkExitCode("an empty file", nil, 2)
	checkExitCode("text", []byte("text"), 2)
	runCommand(t, 1, "verify", "--roster", initCluster(t, 4).rosterPath, proofPath)
	runCommand(t, 2, "verify", "--roster", c.rosterPath, proofPath+".absent")
	runCommand(t, 2, "verify", "--roster", c.rosterPath+".absent", proofPath)
	runCommand(t, 2, "verify", "--roster", c.rosterPath)
	runCommand(t, 2, "verify", proofPath)
}
