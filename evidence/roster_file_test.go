package evidence_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// encodeRosterFile returns the roster file of four members, signed by the first signerCount.
func encodeRosterFile(tb testing.TB, signerCount int) string {
	tb.Helper()
	group := testroster.NewGroup(4)
	file, err := evidence.NewRosterFile(group.RosterTerms, []string{"127.0.0.1:7000", "[::1]:7002", "birch.example:7004", "cedar:7006"})
	if err != nil {
		tb.Fatal(err)
	}
	for _, key := range group.IdentityKeys[:signerCount] {
		if _, err := file.Sign(key); err != nil {
			tb.Fatal(err)
		}
	}
	text, err := file.Encode()
	if err != nil {
		tb.Fatal(err)
	}
	return string(text)
}

func parseAndVerifyRoster(text string) error {
	file, err := evidence.ParseRosterFile([]byte(text))
	if err != nil {
		return err
	}
	return file.Verify()
}

func TestRosterFileEdits(t *testing.T) {
	signed := encodeRosterFile(t, 4)
	for _, test := range []struct{ name, old, replacement, expectedError string }{
		{"unchanged", "", "", ""},
		{"byte order mark", "{", "\ufeff{", ""},
		{"new address", "cedar:7006", "10.0.0.9:1", ""},
		{"address without port", "cedar:7006", "cedar", `member "node-3": address is "cedar"`},
		{"address with escape", "cedar:7006", `ce\u001bdar:7006`, `address is "ce\x1bdar:7006"`},
		{"legal name", "Test Firm 2", "Test Firm 9", "invalid signature for node-0, node-1, node-2, node-3"},
		{"limit", `"block_lifetime_ns": 2`, `"block_lifetime_ns": 3`, "invalid signature"},
		{"unknown member", `"epoch"`, `"note": 1, "epoch"`, `line 5: "/note": unknown`},
		{"duplicate member", `"epoch": 1`, `"epoch": 1, "epoch": 1`, "line 5: invalid JSON: duplicate"},
		{"wrong type", `"epoch": 1`, `"epoch": "1"`, `line 5: "/epoch": unexpected JSON string`},
		{"uppercase digits", `"previous_digest": "00`, `"previous_digest": "AB`, "not lowercase hexadecimal"},
		{"other format", "quorate-roster", "quorate-proof", "not a roster file"},
	} {
		t.Run(test.name, func(t *testing.T) {
			err := parseAndVerifyRoster(strings.Replace(signed, test.old, test.replacement, 1))
			if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error is %v, expected %q", err, test.expectedError)
			}
		})
	}
}

func TestRosterFileNamesMissingSignatures(t *testing.T) {
	const expected = "roster is not fully signed: no signature of node-2, node-3"
	if err := parseAndVerifyRoster(encodeRosterFile(t, 2)); err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestRosterFileOfLaterVersion(t *testing.T) {
	err := parseAndVerifyRoster(`{"format": "quorate-roster", "format_version": 3, "epoch": {}, "committees": []}`)
	if !errors.Is(err, evidence.ErrUnknownFormatVersion) {
		t.Errorf("error is %v, expected ErrUnknownFormatVersion", err)
	}
}

// FuzzParseRosterFile checks that a parsed file keeps its digest when it is encoded and parsed again.
func FuzzParseRosterFile(f *testing.F) {
	f.Add([]byte(encodeRosterFile(f, 3)))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := evidence.ParseRosterFile(text)
		if err != nil {
			return
		}
		encoded, err := file.Encode()
		if err != nil {
			t.Fatal(err)
		}
		reparsed, err := evidence.ParseRosterFile(encoded)
		if err != nil || reparsed.Roster.GetDigest() != file.Roster.GetDigest() {
			t.Fatalf("the encoded file has another digest or the error %v", err)
		}
	})
}
