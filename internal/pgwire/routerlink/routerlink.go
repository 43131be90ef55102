// Package routerlink is the extension of PostgreSQL's protocol between a router and a replica's gateway. docs/formats.md describes it.
//
// A router sends a Hello as a protocol option of its startup message. The other messages have PostgreSQL's framing, and types
// that PostgreSQL does not use in that direction.
package routerlink

import (
	"encoding/binary"
	"encoding/json"
	"net/netip"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/gateway/allowlist"
	"slipstream/internal/pgwire"
)

// OptionName is the startup parameter that holds a Hello. Its number is the version of this extension.
const OptionName = "_pq_.slipstream_router_1"

// Revision is that of a gateway which supports Attach.Client. A router uses none with a lower one.
const Revision = 3

// The messages of a router.
const (
	// TypeAttach precedes a session's first request on a connection. It is answered by TypeAttached, or by an error that ends the connection.
	TypeAttach = 'A'
	// TypeConditions has the body of TypeAttach. It replaces the write and PrefersPrimary in the middle of a span, and has no answer.
	TypeConditions = 'W'
	// TypeOutage raises the default of slipstream.max_staleness for the connection's later requests. Zero restores it.
	TypeOutage = 'O'
	// TypeProbe asks for a Status on a monitor's connection.
	TypeProbe = 'M'
	// TypePermit, on a monitor's connection, answers TypeExternalEffect. Its body is the backend's process ID.
	TypePermit = 'R'
)

// The messages of a gateway.
const (
	TypeGrant    = 'g'
	TypeAttached = 'a'
	TypeStatus   = 'm'
	// TypePosition precedes the results of a snapshot.
	TypePosition = 'p'
	// TypeReport precedes each ReadyForQuery, and answers each Flush.
	TypeReport = 'r'
	// TypeExternalEffect announces a statement that may change something outside the replica. It runs only after TypePermit.
	TypeExternalEffect = 'x'
)

// NonceSize is the length of Hello.Nonce.
const NonceSize = 18

// CodeHistoryLost is the SQLSTATE that answers an Attach whose position the replica cannot find in the primary's history.
const CodeHistoryLost = "08007"

// CodeOtherHostRule is the SQLSTATE that answers an Attach if the host rules of the connection's login refuse its client, or give it another method.
const CodeOtherHostRule = "28R01"

// CodePrefersPrimary is the SQLSTATE of a statement that the gateway refuses only because of Attach.PrefersPrimary.
const CodePrefersPrimary = "55R01"

// CodeOtherSchemas is the SQLSTATE that ends a connection before a query that may not use the functions behind Report.CompiledSchemas.
const CodeOtherSchemas = "08R01"

// Purpose is what a router wants from a connection.
type Purpose string

// The purposes of a connection.
const (
	// PurposeAuthenticate relays a client's password exchange, and ends with a Grant.
	PurposeAuthenticate Purpose = "authenticate"
	// PurposeSession logs in as a client's role, with the Ticket of its Grant instead of the password.
	PurposeSession Purpose = "session"
	PurposeMonitor Purpose = "monitor"
)

// Hello opens a router's connection.
type Hello struct {
	Purpose Purpose `json:"purpose"`
	Token   string  `json:"token"`
	// Client is the router's client, to which the replica applies its rules.
	Client pgwire.Peer `json:"client,omitzero"`
	Ticket []byte      `json:"ticket,omitempty"`
	// Nonce is the random part of the password challenge, for PurposeAuthenticate. With it another replica can repeat the exchange.
	Nonce []byte `json:"nonce,omitempty"`
	// HasPrimary asks for Grant.Credentials, in a session for Report.NeedsPrimary, and in a monitor for Status.Shortcuts.
	HasPrimary bool `json:"has_primary,omitempty"`
	// ReadsCompiledSchemas asks for Report.CompiledSchemas and CodeOtherSchemas. Without it, such a connection is private.
	ReadsCompiledSchemas bool `json:"reads_compiled_schemas,omitempty"`
	// Defaults and DefaultsHash are those of the client's Grant, for PurposeSession.
	Defaults     *LoginDefaults `json:"defaults,omitempty"`
	DefaultsHash string         `json:"defaults_hash,omitempty"`
	// AdminURL is the router's own, for PurposeMonitor.
	AdminURL string `json:"admin_url,omitempty"`
}

// Grant follows a client's authentication.
type Grant struct {
	// Ticket proves to any replica that the client knows the role's present password. It is empty if none was asked for.
	Ticket []byte `json:"ticket,omitempty"`
	// Credentials is nil unless the client has proven the password of a role of the primary.
	Credentials *Credentials `json:"credentials,omitempty"`
	// DefaultsHash differs between two logins if the role's or the database's default settings do.
	DefaultsHash string         `json:"defaults_hash"`
	Defaults     *LoginDefaults `json:"defaults,omitempty"`
	// IsCurrent is set if the replica had every commit of the primary that precedes the login.
	IsCurrent bool `json:"is_current,omitempty"`
	// StatedNames are the parameters that have a default of the role or of the client's startup message.
	StatedNames []string `json:"stated_names,omitempty"`
	// HostRulesHash differs between two logins if the host rules do, or the authentication methods that those have selected.
	HostRulesHash string `json:"host_rules_hash"`
	// DefaultIsolation is the role's default_transaction_isolation on the primary, or empty for the built-in one.
	DefaultIsolation string `json:"default_isolation,omitempty"`
	// HasLoginTriggers is set if a connection's state can depend on its login, so that clients must not share it.
	HasLoginTriggers bool `json:"has_login_triggers,omitempty"`
}

// Credentials answer the primary's password challenge for one role: the two keys of SCRAM (RFC 5802), or the role's MD5 hash.
type Credentials struct {
	ClientKey []byte `json:"client_key,omitempty"`
	ServerKey []byte `json:"server_key,omitempty"`
	MD5Hash   string `json:"md5_hash,omitempty"`
}

// Status answers TypeProbe.
type Status struct {
	Revision int `json:"revision"`
	// Reason says why the replica serves no new transactions. It is empty if it does.
	Reason string `json:"reason,omitempty"`
	Point
	Forks    []change.Fork    `json:"forks,omitempty"`
	PastRuns []change.PastRun `json:"past_runs,omitempty"`
	// LatestTimeline can be one that the replica has yet to follow.
	LatestTimeline uint32 `json:"latest_timeline,omitempty"`
	// Staleness is nil while it is unknown.
	Staleness           *time.Duration `json:"staleness,omitempty"`
	DefaultMaxStaleness time.Duration  `json:"default_max_staleness"`
	// HeartbeatSilence is for how long the replica has asked for a heartbeat in vain.
	HeartbeatSilence time.Duration `json:"heartbeat_silence"`
	// SeedAge is the time since the store was seeded. SeedID changes with each seed, and can with a restart.
	SeedAge time.Duration `json:"seed_age"`
	SeedID  int64         `json:"seed_id"`
	// HasPrimaryTypeOIDs is set if every type has the OID that it has on the primary.
	HasPrimaryTypeOIDs bool `json:"has_primary_type_oids,omitempty"`
	// AcceptsConditions is set if the gateway knows TypeConditions.
	AcceptsConditions bool `json:"accepts_conditions,omitempty"`
	// Shortcuts is that of the gateway's allowlist, or nil if the monitor has it already.
	Shortcuts allowlist.Table `json:"shortcuts,omitempty"`
	// WaitingProcessIDs are the backends whose sessions wait for a snapshot.
	WaitingProcessIDs []uint32 `json:"waiting_process_ids,omitempty"`
}

// AppendJSON appends a message whose body is a Grant or a Status.
func AppendJSON(output []byte, messageType byte, value any) []byte {
	encoded, _ := json.Marshal(value)
	return pgwire.AppendMessage(output, messageType, string(encoded))
}

// Point is a position together with a history that contains it.
type Point struct {
	History  change.History  `json:"history"`
	Position change.Position `json:"position"`
	// StartTime and ResetTime are those of the change.Run that has Position.
	StartTime int64 `json:"start_time,omitempty"`
	ResetTime int64 `json:"reset_time,omitempty"`
	// HiddenFrom is that of the replica's change.Lineage. An Attach omits it.
	HiddenFrom change.Position `json:"hidden_from,omitempty"`
}

// MayHide reports whether the primary may not show all commits through position, which must not follow p.Position.
func (p Point) MayHide(position change.Position) bool {
	return p.HiddenFrom != 0 && p.HiddenFrom <= position
}

// GetRun returns the run that has Position.
func (p Point) GetRun() change.Run {
	return change.Run{History: p.History, StartTime: p.StartTime, ResetTime: p.ResetTime}
}

// AppendMessage appends TypePosition.
func (p Point) AppendMessage(output []byte) []byte {
	message := binary.BigEndian.AppendUint64(p.appendFields(beginMessage(output, TypePosition)), uint64(p.ResetTime))
	return finishMessage(binary.BigEndian.AppendUint64(message, uint64(p.HiddenFrom)), len(output))
}

// appendFields omits the fields that end a message, where release 4bb018a ignores them.
func (p Point) appendFields(output []byte) []byte {
	output = binary.BigEndian.AppendUint64(output, p.History.SystemID)
	output = binary.BigEndian.AppendUint64(output, uint64(p.History.DatabaseOID)<<32|uint64(p.History.Timeline))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output, uint64(p.Position)), uint64(p.StartTime))
}

// ReadPoint reads the body of TypePosition.
func ReadPoint(fields *pgwire.FieldReader) Point {
	point := readPointFields(fields)
	if len(fields.Rest) > 0 {
		point.ResetTime, point.HiddenFrom = int64(readUint64(fields)), change.Position(readUint64(fields))
	}
	return point
}

func readPointFields(fields *pgwire.FieldReader) Point {
	history := change.History{SystemID: readUint64(fields), DatabaseOID: uint32(fields.ReadInt32()), Timeline: uint32(fields.ReadInt32())}
	return Point{History: history, Position: change.Position(readUint64(fields)), StartTime: int64(readUint64(fields))}
}

// Attach hands a connection to a session.
type Attach struct {
	// Client replaces the address and the port of Hello.Client.
	Client netip.AddrPort
	// Seen is the newest snapshot from which the session has received a result, or zero. SeenAge is the time
	// since it was last known to be in the primary's history.
	Seen    Point
	SeenAge time.Duration
	// IsSameSession is set if the connection's previous Attach was of this session.
	IsSameSession bool
	// IsFailed starts the session in a failed transaction.
	IsFailed bool
	// Interruption, unless it is nil, starts the session in a transaction whose next statement gets this error.
	Interruption *pgwire.Error
	// WriteAge, unless it is zero, is the time since another session's commit that this one must see if the primary has kept it.
	// Write contains that commit, or is zero.
	Write    Point
	WriteAge time.Duration
	// IsWriteOptional exempts the reads that state a max_staleness from the wait for that commit.
	IsWriteOptional bool
	// PrefersPrimary makes the gateway refuse the statements that describe the server, with CodePrefersPrimary.
	PrefersPrimary bool
	// MinLSNAge, unless it is zero, is at most the time since the client assigned the slipstream.min_lsn that the connection has.
	MinLSNAge time.Duration
	// WaitTimeout, if it exceeds the session's own, bounds the wait for Seen and Write.
	WaitTimeout time.Duration
}

// AppendMessage appends TypeAttach.
func (a Attach) AppendMessage(output []byte) []byte { return a.appendAs(output, TypeAttach) }

// AppendConditions appends TypeConditions.
func (a Attach) AppendConditions(output []byte) []byte { return a.appendAs(output, TypeConditions) }

func (a Attach) appendAs(output []byte, messageType byte) []byte {
	message := binary.BigEndian.AppendUint64(a.Seen.appendFields(beginMessage(output, messageType)), uint64(a.SeenAge))
	address := a.Client.Addr().As16()
	message = binary.BigEndian.AppendUint16(append(message, address[:]...), a.Client.Port())
	message = append(message, encodeFlags(a.IsFailed, a.Interruption != nil, a.IsWriteOptional, a.PrefersPrimary, a.IsSameSession))
	if a.Interruption != nil {
		message = appendStrings(message, a.Interruption.Code, a.Interruption.Message, a.Interruption.Hint)
	}
	message = a.Write.appendFields(message)
	for _, value := range []int64{int64(a.WriteAge), int64(a.WaitTimeout), a.Seen.ResetTime, a.Write.ResetTime, int64(a.MinLSNAge)} {
		message = binary.BigEndian.AppendUint64(message, uint64(value))
	}
	return finishMessage(message, len(output))
}

// ReadAttach reads the body of TypeAttach.
func ReadAttach(fields *pgwire.FieldReader) Attach {
	attach := Attach{Seen: readPointFields(fields), SeenAge: time.Duration(readUint64(fields))}
	var address [16]byte
	copy(address[:], fields.ReadBytes(len(address)))
	attach.Client = netip.AddrPortFrom(netip.AddrFrom16(address).Unmap(), uint16(fields.ReadUint16()))
	var hasInterruption bool
	if decodeFlags(fields.ReadUint8(), &attach.IsFailed, &hasInterruption, &attach.IsWriteOptional, &attach.PrefersPrimary, &attach.IsSameSession); hasInterruption {
		attach.Interruption = &pgwire.Error{Code: readString(fields), Message: readString(fields), Hint: readString(fields)}
	}
	if len(fields.Rest) > 0 {
		attach.Write, attach.WriteAge, attach.WaitTimeout = readPointFields(fields), time.Duration(readUint64(fields)), time.Duration(readUint64(fields))
	}
	if len(fields.Rest) > 0 {
		attach.Seen.ResetTime, attach.Write.ResetTime = int64(readUint64(fields)), int64(readUint64(fields))
		attach.MinLSNAge = time.Duration(readUint64(fields))
	}
	return attach
}

// AppendOutage appends TypeOutage.
func AppendOutage(output []byte, maxStaleness time.Duration) []byte {
	return finishMessage(binary.BigEndian.AppendUint64(beginMessage(output, TypeOutage), uint64(maxStaleness)), len(output))
}

// ReadOutage reads the body of TypeOutage.
func ReadOutage(fields *pgwire.FieldReader) time.Duration { return time.Duration(readUint64(fields)) }

func beginMessage(output []byte, messageType byte) []byte {
	return append(output, messageType, 0, 0, 0, 0)
}

// finishMessage sets the length of the message that starts at offset.
func finishMessage(output []byte, offset int) []byte {
	binary.BigEndian.PutUint32(output[offset+1:], uint32(len(output)-offset-1))
	return output
}

func readUint64(fields *pgwire.FieldReader) uint64 {
	return uint64(uint32(fields.ReadInt32()))<<32 | uint64(uint32(fields.ReadInt32()))
}

func appendStrings(output []byte, values ...string) []byte {
	for _, value := range values {
		output = append(binary.BigEndian.AppendUint32(output, uint32(len(value))), value...)
	}
	return output
}

func readString(fields *pgwire.FieldReader) string { return string(fields.ReadValue()) }

func encodeFlags(flags ...bool) (bits byte) {
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return bits
}

func decodeFlags(bits byte, flags ...*bool) {
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
}
