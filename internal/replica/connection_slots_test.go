package replica

import (
	"strconv"
	"testing"

	"slipstream/internal/apply"
	"slipstream/internal/gateway"
	"slipstream/internal/postgres"
)

func TestOwnSessionsLeaveTheClientsTheirSlots(t *testing.T) {
	settings, err := buildStoreSettings(Config{DataDirectory: t.TempDir(), MaxConnections: 2000}, postgres.Installation{})
	if err != nil {
		t.Fatal(err)
	}
	const maxClientConnections = 2000 + gateway.ReservedConnections
	totalCount, _ := strconv.Atoi(settings["max_connections"])
	reservedCount, _ := strconv.Atoi(settings["superuser_reserved_connections"])
	// PostgreSQL admits a client only if reservedCount slots stay free, however many superusers are connected.
	if clientCount := totalCount - reservedCount - apply.CountMaxSessions(0, 0) - serviceConnections; clientCount < maxClientConnections {
		t.Errorf("the store admits %d clients beside the replica's sessions, expected %d", clientCount, maxClientConnections)
	}
}
