package api

import (
	"bytes"
	"os"
	"regexp"
	"testing"
)

// packaging/alerts.yml selects each error, and the warnings whose codes it names.
func TestAlertRuleSelectsAFailedAuditLog(t *testing.T) {
	f := newFixture(t)
	f.setDeskRights("")
	writeFile(t, f.config.AuditDirectory, "") // A file at the directory's path fails each write, also for root.
	f.startServer().sendAsDesk("POST /v1/bulletins", `{"body": "halt"}`).requireStatus(503)
	var metric []byte
	waitUntil(t, "the metrics have the problem", func() bool {
		metric = regexp.MustCompile(`quorate_problem\{code="audit_log_failed".* 1`).Find(f.sendRequest("GET /metrics", "").body)
		return metric != nil
	})
	rules := requireValue(os.ReadFile("../../packaging/alerts.yml"))(t)
	if !bytes.Contains(metric, []byte(`severity="error"`)) && !regexp.MustCompile("expr: .*audit_log_failed").Match(rules) {
		t.Errorf("no alert rule selects %s", metric)
	}
}
