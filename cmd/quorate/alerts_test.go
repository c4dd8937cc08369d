package main

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestAlertRulesFireInPrometheus(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on PATH")
	}
	if output, err := exec.Command("promtool", "test", "rules", "../../packaging/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

// TestAlertRulesUseServedMetrics fails when a metric is renamed, which would silently disable its alert.
func TestAlertRulesUseServedMetrics(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile("../../packaging/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, code := range []string{"write_failed", "archive_unavailable", "history_unavailable"} { // A ready node can have these.
		if !strings.Contains(string(rules), code) {
			t.Errorf("packaging/alerts.yml has no rule for the problem %s", code)
		}
	}
	options, _ := startLoneNode(t) // It has no quorum, so it also serves quorate_problem.
	response, err := http.Get(options.GetAPIURL(0) + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`(quorate|process)_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(string(metrics), "\n"+name+" ") && !strings.Contains(string(metrics), "\n"+name+"{") {
			t.Errorf("packaging/alerts.yml uses %s, which /metrics does not serve", name)
		}
	}
}
