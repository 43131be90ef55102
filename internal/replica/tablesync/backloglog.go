package tablesync

import (
	"context"
	"sync/atomic"
	"time"

	"slipstream/internal/apply"
	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
)

const (
	// backlogStreamID is no transaction ID of the primary.
	backlogStreamID = 1
	// A piece of a backlog should take targetPieceDuration, which is the work that a crash loses.
	targetPieceDuration = 2 * time.Second
	// The first piece has minPieceBytes, and each later one at most maxPieceGrowth times as many as the one before.
	minPieceBytes, maxPieceGrowth = 1 << 20, 8
)

// backlogLog has a backlog as streamed transactions, and then the log after it. The last of these
// pieces has the position of the backlog's commit. The others are numbered from 1, which precedes any position.
type backlogLog struct {
	apply.Log
	position change.Position
	// readBlock is nil once the last piece has been committed.
	readBlock        func() (backlog.Block, error, bool)
	waitUntilApplied func(context.Context, change.Position) error
	// endOffset follows the latest block. No block is read while a numbered piece commits.
	endOffset atomic.Uint64

	// These describe the piece after pieceCount others.
	pieceCount           change.Position
	endIndex             uint64
	byteCount, byteLimit int
	startTime            time.Time
}

func (l *backlogLog) Next(ctx context.Context) ([]change.Record, error) {
	if l.readBlock == nil {
		return l.Log.Next(ctx)
	}
	if l.endIndex == 0 {
		if err := l.beginPiece(ctx); err != nil {
			return nil, err
		}
	} else if l.byteCount >= l.byteLimit {
		l.pieceCount, l.endIndex = l.pieceCount+1, 0
		return []change.Record{{Kind: change.KindStreamCommit, Stream: backlogStreamID, Position: l.pieceCount}}, nil
	}
	block, err, isFound := l.readBlock()
	if !isFound {
		if l.readBlock = nil; l.endIndex == 0 {
			return []change.Record{{Kind: change.KindCommit, Position: l.position}}, nil
		}
		return []change.Record{{Kind: change.KindStreamCommit, Stream: backlogStreamID, Position: l.position}}, nil
	}
	var summary rowset.Summary
	if err == nil {
		err = summary.Add(block.Changes, nil)
	}
	firstIndex := l.endIndex
	l.endIndex, l.byteCount = l.endIndex+uint64(summary.ChangeCount), l.byteCount+len(block.Changes)
	l.endOffset.Store(block.EndOffset)
	return []change.Record{{Kind: change.KindChunk, Stream: backlogStreamID, FirstIndex: firstIndex, EndIndex: l.endIndex, Changes: block.Changes}}, err
}

// beginPiece waits for the previous piece, whose rate decides the size of the next.
func (l *backlogLog) beginPiece(ctx context.Context) error {
	err := l.waitUntilApplied(ctx, l.pieceCount)
	growth := min(targetPieceDuration.Seconds()/time.Since(l.startTime).Seconds(), maxPieceGrowth)
	l.byteCount, l.byteLimit, l.startTime = 0, max(int(growth*float64(l.byteCount)), minPieceBytes), time.Now()
	if l.pieceCount > 0 {
		crashpoint.Pass(crashpoint.AfterBacklogPiece)
	}
	return err
}
