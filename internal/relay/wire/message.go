// Package wire is the protocol between a relay and its clients. docs/formats.md describes it.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
)

// ErrProtocol is wrapped by every error that reports a malformed or unexpected message.
var ErrProtocol = errors.New("relay protocol violation")

// Type is the first byte of a message.
type Type byte

// The message types. A client sends Hello and then Reports. The relay answers Hello with a Reply
// and, unless that is a refusal, sends States and Frames.
const (
	TypeHello  Type = 'H'
	TypeReport Type = 'R'
	TypeReply  Type = 'A'
	TypeState  Type = 'S'
	TypeFrame  Type = 'F'
	// TypeDeferrableReport is a Report with IsDeferrable.
	TypeDeferrableReport Type = 'D'
)

// Purpose is what a client wants from a connection.
type Purpose string

// The purposes of a connection.
const (
	// PurposeSubscribe asks for the log.
	PurposeSubscribe Purpose = "subscribe"
	// PurposeProbe is answered like PurposeSubscribe, but gets no frames and is not listed in the status.
	PurposeProbe Purpose = "probe"
	// PurposeHold keeps the log complete while the connection lasts: from its present start, or from Report.Durable if that is later.
	PurposeHold Purpose = "hold"
	// PurposeRetain sets the position after which the node with Hello.AdminURL needs the log to Hello.After, also across
	// restarts of both. Zero leaves the position as it is. The Reply ends the connection.
	PurposeRetain Purpose = "retain"
	// PurposeSeedTurn asks whether the replica with Hello.AdminURL may give up its store, or with Hello.IsSeeding
	// says that it is replacing it. The Reply ends the connection.
	PurposeSeedTurn Purpose = "seed_turn"
	// PurposeLocate asks for the position of Hello.Snapshot. The Reply has it, or 0, and ends the connection.
	PurposeLocate Purpose = "locate"
)

// Hello opens a connection.
type Hello struct {
	Purpose        Purpose `json:"purpose"`
	Token          string  `json:"token,omitempty"`
	Name           string  `json:"name,omitempty"`
	GatewayAddress string  `json:"gateway_address,omitempty"`
	AdminURL       string  `json:"admin_url,omitempty"`
	// IsRelay is set by a following relay.
	IsRelay bool `json:"is_relay,omitempty"`
	// LogVersion is the newest changelog.FormatVersion that the client reads. Zero means 1.
	LogVersion int `json:"log_version,omitempty"`

	// Latest is the latest history that the client knows of, or zero.
	Latest change.History `json:"latest,omitzero"`

	// The relay continues from Bookmark if it can, and otherwise from After on History.
	History  change.History     `json:"history"`
	After    change.Position    `json:"after"`
	Bookmark changelog.Bookmark `json:"bookmark"`
	// CommitTime is that of the commit at After, or zero. A relay whose log lacks that commit refuses the client.
	CommitTime change.CommitTime `json:"commit_time,omitempty"`
	// LastHeartbeat is the last one that the client has received, if any. A relay whose log lacks it refuses the client.
	LastHeartbeat Heartbeat `json:"last_heartbeat,omitzero"`

	Snapshot  *change.Snapshot `json:"snapshot,omitempty"`
	IsSeeding bool             `json:"is_seeding,omitempty"`
	// HopCount is the number of following relays that have forwarded the request.
	HopCount uint32 `json:"hop_count,omitempty"`
}

// Heartbeat identifies a heartbeat's commit.
type Heartbeat struct {
	History  change.History  `json:"history"`
	Position change.Position `json:"position"`
	Nonce    change.Nonce    `json:"nonce"`
}

// Reply answers a Hello.
type Reply struct {
	Refusal *Refusal `json:"refusal,omitempty"`
	// Latest has the latest timeline that the relay knows of, with its forks if it has read them. A refusal has it too, unless it denies the token.
	Latest change.Lineage `json:"latest,omitzero"`

	Lineage      change.Lineage  `json:"lineage"`
	CompleteFrom change.Position `json:"complete_from"`
	Position     change.Position `json:"position"`
	// IsResumed means that frames continue from the Hello's bookmark. Otherwise the client's open
	// streams are void, and Bookmark is its new one.
	IsResumed bool               `json:"resumed,omitempty"`
	Bookmark  changelog.Bookmark `json:"bookmark"`
	// Peers are gateway addresses of replicas that serve reads, sent for PurposeHold.
	Peers []string `json:"peers,omitempty"`
	// FirstSeeder is set by a following relay that has no serving replica, if another replica has had its hold for longer. It is that one's gateway address.
	FirstSeeder string `json:"first_seeder,omitempty"`
	// CaptureGapEnd, sent for PurposeHold, ends the last interruption of capture on the primary. A log can lack changes before it.
	CaptureGapEnd change.Position `json:"capture_gap_end,omitempty"`
	// HasSeedTurn answers PurposeSeedTurn.
	HasSeedTurn bool `json:"has_seed_turn,omitempty"`
	// MarksRoleChanges is set if the relay's own source marks the commits that change roles. Otherwise only a heartbeat proves that those have arrived.
	MarksRoleChanges bool `json:"marks_role_changes,omitempty"`
	// IsSourceWAL is set if the WAL decoder feeds the relay, directly or through the relays that it follows.
	IsSourceWAL bool `json:"source_is_wal,omitempty"`
}

// RefusalCode classifies a Refusal by what the client does next.
type RefusalCode string

// The refusal codes.
const (
	// RefusalUnavailable means that the relay may be able to serve later.
	RefusalUnavailable RefusalCode = "unavailable"
	// RefusalDenied means that the token or the request is invalid.
	RefusalDenied RefusalCode = "denied"
	// RefusalGap stands for change.ErrGap.
	RefusalGap RefusalCode = "gap"
	// RefusalHistory stands for change.ErrHistory.
	RefusalHistory RefusalCode = "history"
)

// Refusal is the reason why a relay does not serve a Hello.
type Refusal struct {
	Code    RefusalCode `json:"code"`
	Message string      `json:"message"`
}

// NewRefusal returns the refusal that carries err to the client.
func NewRefusal(err error) *Refusal {
	var refusal *Refusal
	switch {
	case errors.As(err, &refusal):
		return refusal
	case errors.Is(err, change.ErrGap):
		return &Refusal{RefusalGap, err.Error()}
	case errors.Is(err, change.ErrHistory):
		return &Refusal{RefusalHistory, err.Error()}
	}
	return &Refusal{RefusalUnavailable, err.Error()}
}

func (r *Refusal) Error() string { return r.Message }

// Unwrap returns the sentinel that the code stands for, if there is one.
func (r *Refusal) Unwrap() error {
	switch r.Code {
	case RefusalGap:
		return change.ErrGap
	case RefusalHistory:
		return change.ErrHistory
	}
	return nil
}

func decodeJSON(body []byte, value any) error {
	if err := json.Unmarshal(body, value); err != nil {
		return fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	return nil
}

// Report is the client's state, and its liveness ping. Every number only increases.
type Report struct {
	// CreditBytes is the total size of frames up to which the relay may start another frame.
	CreditBytes uint64
	// HeartbeatRequest numbers the newest request for a heartbeat, from 1.
	HeartbeatRequest uint64
	// IsDeferrable means that the requests since the previous report can wait for a scheduled heartbeat.
	IsDeferrable bool
	Durable      change.Position
}

// State is the relay's state, and its liveness ping.
type State struct {
	// Every commit that preceded the arrival of HeartbeatRequest has a position of at most FreshPosition.
	HeartbeatRequest uint64
	FreshPosition    change.Position
	// Delay is how long the relay has been unable to prove that it is current.
	Delay time.Duration
}

// fixedBodyBytes is the size of a Report and of a State: three big-endian 64-bit integers.
const fixedBodyBytes = 24

func encodeFields(fields ...uint64) []byte {
	body := make([]byte, 0, fixedBodyBytes)
	for _, field := range fields {
		body = binary.BigEndian.AppendUint64(body, field)
	}
	return body
}

func decodeFields(body []byte) (first, second, third uint64, err error) {
	if len(body) != fixedBodyBytes {
		return 0, 0, 0, fmt.Errorf("%w: message body has %d bytes, expected %d", ErrProtocol, len(body), fixedBodyBytes)
	}
	return binary.BigEndian.Uint64(body), binary.BigEndian.Uint64(body[8:]), binary.BigEndian.Uint64(body[16:]), nil
}
