package router

import (
	"hash/maphash"
	"sync"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

const (
	// maxSpanSize bounds the earlier requests that the router keeps for a replay.
	maxSpanSize = 1 << 20
	// maxHeldSize is how much of a response the router holds back, so that another attempt can replace it.
	maxHeldSize = 256 << 10
	// maxReusedSize bounds the buffers of a span that the next one takes over.
	maxReusedSize = 64 << 10
)

// requestEnd is how a request ends.
type requestEnd uint8

const (
	// endReady is a Sync or a simple query, which ends a group.
	endReady requestEnd = iota
	endFlush
	// endHeld is a Flush of the router's own. The client does not expect the responses yet.
	endHeld
)

// request locates one request in span.messages.
type request struct {
	endOffset int
	end       requestEnd
}

// span holds what the router needs to replay the requests since the session was last idle.
type span struct {
	messages []byte
	requests []request
	// groupIndex is that of the first request after the last ReadyForQuery.
	groupIndex int
	// isSkipping is set while the gateway skips the client's messages up to Sync. hasTruncatedGroup is set if some of the group are gone.
	isSkipping, hasTruncatedGroup bool
	// hasCommit is set while the responses that the router holds back complete a COMMIT on the primary, or have a notification.
	hasCommit bool
	// readsNoData is set if the span is one complete group that needs no snapshot, and so need not wait for a replica.
	readsNoData bool
	// attach has the transaction in which the span begins.
	attach routerlink.Attach
	// reports holds the delivered reports that change the session's settings, which they do when the span ends.
	reports []routerlink.Report
	// startParameters are those that the client had received before the span.
	startParameters parameterSet
	statements      statementTracker
	responses       responses
	output          []byte // the next write to the gateway
}

var spanCache = sync.Pool{New: func() any { return &span{} }}

func newSpan(status byte, statements *statementSet, parameters parameterSet) *span {
	s := spanCache.Get().(*span)
	s.attach.IsFailed = status == 'E'
	s.statements.committed, s.startParameters = statements, parameters
	s.responses.hasher.SetSeed(hashSeed)
	return s
}

func (s *span) recycle() {
	if max(cap(s.messages), cap(s.responses.held), cap(s.output)) <= maxReusedSize {
		s.statements.reset()
		*s = span{statements: s.statements, messages: s.messages[:0], requests: s.requests[:0], responses: responses{held: s.responses.held[:0]}, output: s.output[:0]}
		spanCache.Put(s)
	}
}

func (s *span) isAtGroupStart() bool { return s.groupIndex == len(s.requests) && !s.hasTruncatedGroup }

// isFull allows one further message of any size while the span can move to the primary, because a large Bind precedes its Execute.
func (s *span) isFull(canMove bool) bool {
	if canMove {
		return len(s.messages) > maxSpanSize+pgwire.MaxMessageSize
	}
	return len(s.messages) > maxSpanSize
}

func (s *span) addMessage(message []byte) { s.messages = append(s.messages, message...) }

func (s *span) finishRequest(end requestEnd) {
	if end == endHeld {
		s.messages = pgwire.AppendMessage(s.messages, 'H')
	}
	s.requests = append(s.requests, request{len(s.messages), end})
}

func (s *span) getStartOffset(index int) int {
	if index == 0 {
		return 0
	}
	return s.requests[index-1].endOffset
}

func (s *span) getRequest(index int) []byte {
	return s.messages[s.getStartOffset(index):s.requests[index].endOffset]
}

// holdNotification adds a notification that has arrived during a request of the router's own to the responses.
func (s *span) holdNotification(message []byte) {
	s.hasCommit = true
	s.responses.held = append(s.responses.held, message...)
}

// truncate drops all requests, and reports whether that includes some of the current group.
func (s *span) truncate() (includesGroup bool) {
	s.hasTruncatedGroup = !s.isAtGroupStart()
	s.messages, s.requests, s.groupIndex = nil, s.requests[:0], 0
	return s.hasTruncatedGroup
}

// restartAtGroup makes the current group the span's first, in a transaction that gets interruption.
func (s *span) restartAtGroup(status byte, interruption *pgwire.Error) {
	offset := s.getStartOffset(s.groupIndex)
	s.messages, s.requests, s.groupIndex = s.messages[offset:], s.requests[s.groupIndex:], 0
	for index := range s.requests {
		s.requests[index].endOffset -= offset
	}
	s.attach = routerlink.Attach{IsFailed: status == 'E', Interruption: interruption}
	s.responses.delivered = checksum{}
}

// checksum identifies a prefix of an attempt's responses.
type checksum struct {
	size int64
	hash uint64
}

// responses is the stream of an attempt's responses. A replay verifies the part that has been delivered, and holds back the rest.
type responses struct {
	hasher       maphash.Hash
	receivedSize int64
	delivered    checksum
	held         []byte
	// delivery describes held.
	delivery routing.Delivery
	// isInMessage is set if the delivered part ends within a message.
	isInMessage bool
}

// restart precedes another attempt.
func (r *responses) restart() {
	r.hasher.Reset()
	r.receivedSize, r.held, r.delivery = 0, r.held[:0], routing.Delivery{}
}

// hasUndeliveredPart reports whether a message that bypassed held could reach the client too early, or inside another one.
func (r *responses) hasUndeliveredPart() bool { return len(r.held) > 0 || r.isInMessage }

// isVerifying reports whether the client has received the next responses already.
func (r *responses) isVerifying() bool { return r.receivedSize < r.delivered.size }

// add appends piece, of which comparable is the form that is equal on all replicas. It returns false if the delivered part has differed.
func (r *responses) add(piece, comparable []byte) bool {
	if r.isVerifying() {
		size := min(int64(len(piece)), r.delivered.size-r.receivedSize)
		_, _ = r.hasher.Write(comparable[:size])
		if r.receivedSize += size; !r.isVerifying() && r.hasher.Sum64() != r.delivered.hash {
			return false
		}
		piece, comparable = piece[size:], comparable[size:]
	}
	_, _ = r.hasher.Write(comparable)
	r.receivedSize, r.held = r.receivedSize+int64(len(piece)), append(r.held, piece...)
	return true
}
