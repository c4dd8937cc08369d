package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestHandlerServesOnlyThePageAndItsFiles(t *testing.T) {
	handler := NewHandler()
	for _, test := range []struct {
		method, path string
		status       int
		contentType  string
	}{
		{http.MethodGet, "/", http.StatusOK, "text/html"},
		{http.MethodHead, "/", http.StatusOK, "text/html"},
		{http.MethodGet, "/static/main.js", http.StatusOK, "text/javascript"},
		{http.MethodGet, "/static/theme.css", http.StatusOK, "text/css"},
		{http.MethodGet, "/static/favicon.svg", http.StatusOK, "image/svg+xml"},
		{http.MethodGet, "/static/", http.StatusNotFound, "text/plain"},
		{http.MethodGet, "/handler.go", http.StatusNotFound, "text/plain"},
		{http.MethodPost, "/", http.StatusMethodNotAllowed, "text/plain"},
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		if contentType := response.Header().Get("Content-Type"); response.Code != test.status ||
			!strings.HasPrefix(contentType, test.contentType) {
			t.Errorf("%s %s gives %d %s, expected %d %s", test.method, test.path, response.Code, contentType, test.status, test.contentType)
		}
		if policy := response.Header().Get("Content-Security-Policy"); test.status == http.StatusOK && policy != contentSecurityPolicy {
			t.Errorf("%s has the policy %q, expected %q", test.path, policy, contentSecurityPolicy)
		}
	}
}
