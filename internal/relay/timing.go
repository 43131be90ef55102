package relay

import "time"

// Liveness. A client never drops a relay just for being slow: suspicion only starts probes, and it
// leaves when another relay proves itself current while its own is still suspect. Load that slows
// every relay, the primary or the client itself therefore causes no failover.
const (
	// PingInterval is the longest time between two States, and between two Reports.
	PingInterval = 200 * time.Millisecond
	// SuspicionDelay is the silence, or the relay's own delay, that makes a relay suspect.
	SuspicionDelay = time.Second
	// ProbeHeartbeatTimeout is the time in which a probed relay must answer a heartbeat request.
	ProbeHeartbeatTimeout = 750 * time.Millisecond
	// switchDelay lets a relay that recovers together with the probed one clear its suspicion.
	switchDelay = 100 * time.Millisecond
	// relaySilenceTimeout makes a client reconnect even with no alternative. Resuming costs nothing.
	relaySilenceTimeout = 5 * time.Second
	// OutageTimeout is the time without a source after which a relay drops its subscribers. They then
	// ask every relay again, and so learn it if the only working one needs them to seed.
	OutageTimeout = 5 * time.Second
	// A relay drops a silent client after these timeouts.
	SubscriberSilenceTimeout = 10 * time.Second
	HoldSilenceTimeout       = time.Minute

	dialTimeout      = 2 * time.Second
	HandshakeTimeout = 4 * time.Second
	// AdmissionTimeout bounds a relay's wait for its source before it answers a Hello.
	AdmissionTimeout = 2 * time.Second
	// dialStagger is the head start of each address over the next.
	dialStagger = 250 * time.Millisecond
	// RetryInterval is the pause between attempts to reach a relay or the primary.
	RetryInterval = 200 * time.Millisecond

	// A refusal with a gap or history error is final at once if every relay gives one. Otherwise the
	// other relays get this long to come up, or, if they answer, to become able to serve.
	UnreachableGracePeriod = 3 * time.Second
	unavailableGracePeriod = 15 * time.Second
	// gapGracePeriod replaces both if no refusal is a history error. A gap concerns only one
	// relay's log, so it covers the restart of another, and leaves half of the 60 s bound for a seed.
	gapGracePeriod = 30 * time.Second
)
