package evidence_test

import (
	"fmt"
	"log"
	"os"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func ExampleRoster_VerifyProof() {
	rosterText, err := os.ReadFile("testdata/vectors/roster.json")
	if err != nil {
		log.Fatal(err)
	}
	rosterFile, err := evidence.ParseRosterFile(rosterText)
	if err != nil {
		log.Fatal(err)
	}
	if err := rosterFile.Verify(); err != nil {
		log.Fatal(err)
	}
	document, err := os.ReadFile("testdata/vectors/proof-text.json")
	if err != nil {
		log.Fatal(err)
	}
	proof, err := rosterFile.Roster.VerifyProof(document)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s sent %q no later than %s\n", proof.Record.Sender, proof.Record.Body, proof.Record.Interval.Latest)
	// Output: node-0 sent "XYZ halted" no later than 2027-01-06T14:30:01.000101000Z
}

func ExampleNewReader() {
	encoding := evidence.AppendInterval(nil, evidence.Interval{Earliest: 0, Latest: 1_000_000})
	reader := evidence.NewReader(encoding)
	interval := evidence.ReadInterval(reader)
	if err := reader.Finish(); err != nil {
		log.Fatal(err)
	}
	fmt.Println(interval.GetWidth())
	// Output: 1ms
}
