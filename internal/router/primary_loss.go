package router

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

var (
	// errOutcomeReported ends a session whose client has received 08007 as the complete answer to its request.
	errOutcomeReported     = errors.New("the client has been told that the outcome of its transaction is unknown")
	errAfterUnknownOutcome = &pgwire.Error{Code: pgerrcode.AdminShutdown, Hint: "Connect again.",
		Message: "terminating connection because it has lost its connection to the primary"}
)

// reportPrimaryLoss returns the error that ends a session whose span has lost the primary.
//
// The client first gets the complete responses that the router holds, which can include a COMMIT. An unknown outcome is an ERROR with
// a ReadyForQuery, because drivers such as lib/pq take a FATAL error to mean that nothing has run, and repeat the statement.
func (s *session) reportPrimaryLoss(cause error, isInSpan bool) error {
	span, fatal := s.span, explainPrimaryLoss(cause, isInSpan)
	if !isInSpan || span.responses.isInMessage {
		return fatal
	}
	now := time.Now()
	s.primary.roleWrites.NoteCommit(routerlink.Point{}, now, now)
	output := span.responses.held[:measureCompleteMessages(span.responses.held)]
	if unknown, isOwn := errors.AsType[*pgwire.Error](fatal); isOwn && span.requests[len(span.requests)-1].end == endReady && s.controls.splitEnd == 0 {
		output = pgwire.AppendMessage(unknown.AppendResponse(output, "ERROR"), 'Z', string(s.routing.FinishFailedGroup()))
		fatal = errOutcomeReported
	}
	_ = s.socket.SetWriteDeadline(now.Add(closeTimeout))
	if _, err := s.client.Write(output); err != nil {
		return err
	}
	return fatal
}

func measureCompleteMessages(data []byte) (size int) {
	for len(data)-size >= pgwire.HeaderSize && pgwire.GetMessageSize(data[size:]) <= len(data)-size {
		size += pgwire.GetMessageSize(data[size:])
	}
	return size
}
