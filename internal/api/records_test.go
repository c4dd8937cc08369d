package api

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// deliverSample delivers a1 a2 at 00:00, b1 at 00:01, a3 at 00:02 and c1 at 00:03, where a is node-0.
func (f *fixture) deliverSample() *fixture {
	f.deliverTexts(0, "halt", "a1", "a2")
	f.deliverTexts(1, "halt", "b1")
	f.deliverTexts(0, "news", "a3")
	requireValue(f.deliverBatch(2, evidence.Content{ID: "c", Body: []byte("c1")}))(f.t)
	return f
}

func joinBodies(records []evidence.Record) string {
	var bodies []string
	for _, record := range records {
		bodies = append(bodies, string(record.Body))
	}
	return strings.Join(bodies, " ")
}

func TestGetRecordAndProof(t *testing.T) {
	f := startFixture(t).deliverSample()
	proof := requireValue(f.group.VerifyProof(f.sendRequest("GET /v1/bulletins/node-0/2/proof", "").requireStatus(200).body))(t)
	expectEqual(t, "digest", proof.Record.Digest, requireValue(f.client.GetRecord(t.Context(), "node-0", 2))(t).Digest)
	expectEqual(t, "body", string(requireValue(f.client.GetVerifiedProof(t.Context(), f.group.Roster, "node-1", 1))(t).Record.Body), "b1")
	for _, suffix := range []string{"", "/proof"} {
		f.sendRequest("GET /v1/bulletins/node-0/4"+suffix, "").expectProblem(client.CodeNotDelivered, "node-0 sequence 4")
		f.sendRequest("GET /v1/bulletins/node-9/1"+suffix, "").expectProblem(client.CodeNotFound, `"node-9"`)
		f.sendRequest("GET /v1/bulletins/node-0/0"+suffix, "").expectProblem(client.CodeInvalidRequest, `sequence is "0"`)
		f.sendRequest("GET /v1/bulletins/node-0/x"+suffix, "").expectProblem(client.CodeInvalidRequest, `sequence is "x"`)
	}
}

func TestQueryFilters(t *testing.T) {
	f := startFixture(t).deliverSample()
	for query, expected := range map[string]string{
		"": "a1 a2 b1 a3 c1",
		"sender=&id=&topic=&from_time=&to_time=&limit=&page_token=": "a1 a2 b1 a3 c1",
		"sender=node-0":                         "a1 a2 a3",
		"sender=node-0&topic=halt":              "a1 a2",
		"id=c":                                  "c1",
		"topic=none":                            "",
		"limit=2":                               "a1 a2",
		"limit=1000000":                         "a1 a2 b1 a3 c1",
		"from_time=2030-01-01T01:02:00%2B01:00": "a3 c1",
		"to_time=2030-01-01T00:01:00Z":          "a1 a2 b1",
		"from_time=0001-01-01T00:00:00Z&to_time=9999-01-01T00:00:00Z": "a1 a2 b1 a3 c1",
	} {
		page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?"+query, "").requireStatus(200))
		expectEqual(t, "result of "+query, joinBodies(page.Records), expected)
	}
	var records []evidence.Record
	for record, err := range f.client.QueryRecords(t.Context(), client.Query{PageSize: 1, FromTime: new(startTime)}) {
		records = append(records, *requireValue(record, err)(t))
	}
	expectEqual(t, "result of all pages", joinBodies(records), "a1 a2 b1 a3 c1")
}

func TestInvalidParametersAreNamed(t *testing.T) {
	f := startFixture(t)
	for target, expected := range map[string]string{
		"bulletins?topics=a":                             `"topics" is unknown, expected sender, id, topic`,
		"bulletins?key=a&key=b":                          "key appears 2 times",
		"bulletins?" + strings.Repeat("topic=a&", 65):    "topic appears 65 times",
		"bulletins?topic=a&topic=%ff":                    "expected UTF-8",
		"bulletins?ref=node-0":                           "SENDER:SEQUENCE",
		"bulletins?ref=node-0:0":                         "SENDER:SEQUENCE",
		"bulletins?ref=node-9:1":                         `ref is "node-9"`,
		"bulletins?order=newest":                         "expected time or time_desc",
		"bulletins?order=time&page_token=x":              `page_token is "x"`,
		"bulletins?as_of=2030-01-01T00:00:00Z":           "together with latest_per_key=true",
		"bulletins?latest_per_key=true&as_of=1":          `as_of is "1"`,
		"stream?from=now&from_time=2030-01-01T00:00:00Z": "or with from_time",
		"bulletins?topic=%ff":                            "expected UTF-8",
		"bulletins?topic=%zz":                            "malformed",
		"bulletins?sender=node-9":                        `sender is "node-9"`,
		"bulletins?limit=0":                              `limit is "0"`,
		"bulletins?page_token=x":                         `page_token is "x"`,
		"bulletins?from_time=today":                      `from_time is "today"`,
		"bulletins?id=" + strings.Repeat("x", 129):       "at most 128 bytes",
		"bulletins?from_time=2031-01-01T00:00:00Z&to_time=2030-01-01T00:00:00Z": "at or after from_time",
		"stream?from=end":                      `from is "end", expected start or now`,
		"stream?cursor=x":                      `cursor is "x"`,
		"stream?from=now&after=node-0:1":       "together with cursor or after",
		"stream?after=node-0":                  "SENDER:SEQUENCE",
		"stream?after=node-9:1":                `after is "node-9"`,
		"stream?after=node-0:1,node-0:2":       "appears twice",
		"export?sender=node-0,node-9":          `sender is "node-9"`,
		"export?from_sequence=3&to_sequence=2": "at or above from_sequence",
		"time?fresh=yes":                       `fresh is "yes"`,
		"time/log?to_time=1":                   `to_time is "1"`,
		"status?verbose=true":                  "expected none",
	} {
		f.sendRequest("GET /v1/"+target, "").expectProblem(client.CodeInvalidRequest, expected)
	}
}

func TestNodeThatIsCatchingUpServesOnlyCompleteAnswers(t *testing.T) {
	f := newFixture(t).deliverSample()
	f.status.CaughtUp = false
	f.startServer()
	for _, target := range []string{"bulletins/node-0/3", "bulletins/node-0/3/proof"} {
		f.sendRequest("GET /v1/"+target, "").requireStatus(200)
	}
	for _, target := range []string{
		"bulletins/node-0/4", "bulletins/node-0/4/proof", "bulletins", "export", "export?sender=node-0&to_sequence=3",
	} {
		f.sendRequest("GET /v1/"+target, "").expectProblem(client.CodeCatchingUp, "not caught up")
	}
}

func TestExportSelectsRanges(t *testing.T) {
	f := startFixture(t).deliverSample()
	for query, expected := range map[string]string{
		"":                                   "a1 a2 b1 a3 c1",
		"sender=node-1,node-2":               "b1 c1",
		"sender=node-3":                      "",
		"from_sequence=2":                    "a2 a3",
		"to_sequence=1":                      "a1 b1 c1",
		"from_time=2030-01-01T00:02:00Z":     "a3 c1",
		"withhold_bodies=true&sender=node-1": "",
	} {
		response := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200)
		var records []evidence.Record
		requireValue(f.group.VerifyExport(bytes.NewReader(response.body), func(bulletin *evidence.ExportedBulletin) error {
			records = append(records, bulletin.Record)
			records[len(records)-1].Body = bytes.Clone(bulletin.Body)
			return nil
		}))(t)
		expectEqual(t, "export of "+query, joinBodies(records), expected)
		expectEqual(t, "declared count", response.header.Get(client.BulletinCountHeader), fmt.Sprint(len(records)))
	}
}

// damageBody alters text in the files of the store, and reopens it.
func (f *fixture) damageBody(text string) {
	f.t.Helper()
	requireNoError(f.t, f.store.Close())
	requireNoError(f.t, filepath.WalkDir(f.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			writeFile(f.t, path, strings.ReplaceAll(string(requireValue(os.ReadFile(path))(f.t)), text, strings.ToUpper(text)))
		}
		return err
	}))
	f.openStore(f.t)
}

func TestDamagedRecordIsNeverMissingOrSkipped(t *testing.T) {
	f := newFixture(t)
	for range 8 { // More than one segment of an export, so that its response begins before the damage.
		f.deliverTexts(1, "large", strings.Repeat("x", evidence.MaxBodySize))
	}
	f.deliverTexts(0, "", "damaged body")
	f.deliverTexts(0, "", "intact body")
	f.damageBody("damaged body")
	f.startServer()
	for _, target := range []string{"bulletins/node-0/1", "bulletins/node-0/1/proof", "bulletins?sender=node-0", "export?sender=node-0"} {
		f.sendRequest("GET /v1/"+target, "").expectProblem(client.CodeStorageUnavailable, "damaged")
	}
	export := requireValue(f.client.OpenExport(t.Context(), client.ExportOptions{}))(t)
	defer export.Close()
	if _, err := io.Copy(io.Discard, export); err == nil {
		t.Error("an export that failed ended like a complete one")
	}
	stream := f.openStream("sender=node-0")
	stream.readProgress()
	expectEqual(t, "live at a damaged record", stream.readProgress().Live, false)
}
