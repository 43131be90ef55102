package router

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/testsupport"
)

// TestDiscoveryOfWaitingFollowers has the statuses of an outage of the primary, in which no relay has subscribers.
func TestDiscoveryOfWaitingFollowers(t *testing.T) {
	serveStatus := func(status any) (url string) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(status)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	followingRelay := serveStatus(admin.RelayStatus{Role: "relay",
		FollowerURLs: []string{serveStatus(admin.ReplicaStatus{Role: "replica", GatewayAddress: "[::]:7002"})}})
	relay := serveStatus(admin.RelayStatus{Role: "relay",
		FollowerURLs: []string{followingRelay, serveStatus(admin.ReplicaStatus{Role: "replica", GatewayAddress: "127.0.0.1:7001"})}})
	var found []string
	testsupport.RequireNoError(t, listReplicas(t.Context(), []string{relay}, func(string, change.History) {},
		func(addresses []string) { found = append(found, addresses...) }))
	if slices.Sort(found); !slices.Equal(found, []string{"127.0.0.1:7001", "127.0.0.1:7002"}) {
		t.Errorf("found the replicas %q", found)
	}
}
