package relay

import "time"

// Liveness. A client never drops a relay just for being slow: suspicion only starts probes, and it
// leaves when another relay proves itself current while its own is still suspect. Load that slows
// every relay, the primary or the client itself therefore causes no failover.
const (
	// pingInterval is the longest time between two States, and between two Reports.
	pingInterval = 200 * time.Millisecond
	// suspicionDelay is the silence, or the relay's own delay, that makes a relay suspect.
	suspicionDelay = time.Second
	// probeHeartbeatTimeout is the time in which a probed relay must answer a heartbeat request.
	probeHeartbeatTimeout = 750 * time.Millisecond
	// switchDelay lets a relay that recovers together with the probed one clear its suspicion.
	switchDelay = 100 * time.Millisecond
	// relaySilenceTimeout makes a client reconnect even with no alternative. Resuming costs nothing.
	relaySilenceTimeout = 5 * time.Second
	// outageTimeout is the time without a source after which a relay drops its subscribers. They then
	// ask every relay again, and so learn it if the only working one needs them to seed.
	outageTimeout = 5 * time.Second
	// A relay drops a silent client after these timeouts.
	subscriberSilenceTimeout = 10 * time.Second
	holdSilenceTimeout       = time.Minute

	dialTimeout      = 2 * time.Second
	handshakeTimeout = 4 * time.Second
	// admissionTimeout bounds a relay's wait for its source before it answers a Hello.
	admissionTimeout = 2 * time.Second
	// dialStagger is the head start of each address over the next.
	dialStagger = 250 * time.Millisecond
	// retryInterval is the pause between attempts to reach a relay or the primary.
	retryInterval = 200 * time.Millisecond

	// A refusal with a gap or history error is final at once if every relay gives one. Otherwise the
	// other relays get this long to come up, or, if they answer, to become able to serve.
	unreachableGracePeriod = 3 * time.Second
	unavailableGracePeriod = 15 * time.Second
)
