package gateway

import (
	"encoding/json"
	"os"
	"time"

	"slipstream/internal/sqltext"
)

// heartbeatTimeout is the age, several heartbeat intervals, beyond which a heartbeat no longer shows what the primary has.
const heartbeatTimeout = time.Second

// replicaState is what slipstream.get_replica_state reads.
type replicaState struct {
	FreshAsOf   time.Time `json:"fresh_as_of,omitzero"`
	ReceivedAt  time.Time `json:"received_at,omitzero"`
	ReceivedLSN string    `json:"received_lsn"`
	IsReceiving bool      `json:"is_receiving"`
	ProcessID   int       `json:"process_id"`
}

// queueReplicaState gives the current block the values of the standby functions.
func (s *session) queueReplicaState() {
	progress := s.block.Load().lease.Progress()
	received := max(progress.Position, progress.ConfirmedPosition)
	isReceiving := time.Since(progress.ConfirmedAt) < heartbeatTimeout
	if !isReceiving {
		// Monitoring queries take equal positions to mean no lag, but the primary has probably written more.
		received = max(received, progress.Position+1)
	}
	encoded, _ := json.Marshal(replicaState{progress.FreshAsOf.UTC(), progress.ConfirmedAt.UTC(), received.String(), isReceiving, os.Getpid()})
	s.backend.queueCommand(command{sql: "SET LOCAL slipstream_gateway.replica_state = " + sqltext.QuoteLiteral(string(encoded))}, responseDiscard)
}
