package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The link needs 1.5 maximal lags for the roster file, of which the subscriber has every epoch.
func TestVerifiedSubscriptionStartsOnALinkThatIsSlowForTheRoster(t *testing.T) {
	t.Parallel()
	roster := requireValue(config.ReadSignedRoster(os.Getenv("ROSTER_FILE")))
	byteDuration := roster.Roster.ComputeMaxLag() * 3 / 2 / time.Duration(len(requireValue(roster.Encode())))
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(os.Getenv("QUORATE_URL"))))
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != "/v1/roster" {
			return nil
		}
		data, err := httputil.DumpResponse(response, true)
		wait.ForDuration(response.Request.Context(), byteDuration*time.Duration(len(data)))
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	node := requireValue(client.New(client.Config{URL: server.URL, Token: os.Getenv("QUORATE_TOKEN")}))
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{Roster: roster}))
	defer subscription.Close()
	for !requireValue(subscription.ReadEvent()).Live {
		continue
	}
}
