package integrity

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/store"
)

const (
	transactionsPerByte    = 4
	transactionsPerSegment = 32 * pageBytes * transactionsPerByte
	firstNormalXID         = 3
)

// commitLogRecord is what the guard expects of pg_xact. Its pages have no checksums, and PostgreSQL reads zeros as aborted transactions.
type commitLogRecord struct {
	// FirstSegment is the lowest segment that the server still needs. Segments are numbered by 64-bit transaction IDs.
	FirstSegment int64                      `json:"first_segment"`
	Segments     map[int64]commitLogSegment `json:"segments"`
	// checkCount selects the segment that is read although its metadata has not changed.
	checkCount int64
}

type commitLogSegment struct {
	// FinalBytes is the length of the prefix whose transactions ended before a completed checkpoint. It is durable and never changes.
	FinalBytes int64  `json:"final_bytes"`
	Checksum   uint32 `json:"checksum"`

	// These are from the latest check since the server started.
	size             int64
	modificationTime time.Time
}

// checkCommitLog returns an error that wraps store.ErrDamaged if a segment of pg_xact is missing, short or altered.
func (g *Guard) checkCommitLog(ctx context.Context, conn *pgx.Conn) error {
	bounds, err := readTransactionBounds(ctx, conn)
	if err != nil {
		return err
	}
	if bounds.finalEnd == 0 && g.hadNoOpenTransaction && !g.isChecked {
		bounds.finalEnd = bounds.writtenEnd
	}
	record := &g.record.CommitLog
	if record.Segments == nil {
		record.Segments = map[int64]commitLogSegment{}
	}
	record.FirstSegment = max(record.FirstSegment, bounds.frozenEnd/transactionsPerSegment)
	maps.DeleteFunc(record.Segments, func(index int64, _ commitLogSegment) bool { return index < record.FirstSegment })
	record.checkCount++
	scrubbedIndex := record.FirstSegment + record.checkCount%int64(max(len(record.Segments), 1))
	for index := record.FirstSegment; index*transactionsPerSegment < bounds.writtenEnd; index++ {
		countBytes := func(end int64) int64 {
			return min(max(end-index*transactionsPerSegment, 0), transactionsPerSegment) / transactionsPerByte
		}
		path, segment := fmt.Sprintf("pg_xact/%04X", index%(1<<32/transactionsPerSegment)), record.Segments[index]
		if index == scrubbedIndex {
			segment.modificationTime = time.Time{}
		}
		damage, err := segment.checkFile(g.getFilePath(path), countBytes(bounds.writtenEnd+transactionsPerByte-1), countBytes(bounds.finalEnd))
		if err != nil {
			return err
		} else if damage == "" {
			record.Segments[index] = segment
			continue
		}
		// VACUUM advances datfrozenxid before it removes a segment.
		if latest, err := readTransactionBounds(ctx, conn); err != nil {
			return err
		} else if index >= latest.frozenEnd/transactionsPerSegment {
			return fmt.Errorf("%w: file %s %s", store.ErrDamaged, path, damage)
		}
	}
	return nil
}

// checkFile returns the rest of a sentence whose subject is the damaged file. Otherwise it extends the record to finalBytes, which is at most minBytes.
func (s *commitLogSegment) checkFile(path string, minBytes, finalBytes int64) (damage string, _ error) {
	info, err := os.Stat(path)
	if err == nil && info.Size() == s.size && info.ModTime().Equal(s.modificationTime) && minBytes <= s.size && finalBytes <= s.FinalBytes {
		return "", nil
	}
	var content []byte
	if err == nil {
		content, err = os.ReadFile(path)
	}
	switch size, expectedSize := int64(len(content)), max(minBytes, s.size, s.FinalBytes); {
	case errors.Is(err, fs.ErrNotExist):
		return "is missing", nil
	case err != nil:
		return "", err
	case size < expectedSize:
		return fmt.Sprintf("has %d bytes, but %d were on disk", size, expectedSize), nil
	case crc32.ChecksumIEEE(content[:s.FinalBytes]) != s.Checksum:
		return fmt.Sprintf("has changed within its first %d bytes, whose transactions had ended", s.FinalBytes), nil
	default:
		s.FinalBytes, s.size, s.modificationTime = max(s.FinalBytes, finalBytes), size, info.ModTime()
		s.Checksum = crc32.ChecksumIEEE(content[:s.FinalBytes])
		return "", nil
	}
}

// transactionBounds has exclusive ends of ranges of 64-bit transaction IDs.
type transactionBounds struct {
	// No database needs a status before frozenEnd.
	frozenEnd int64
	// The latest checkpoint has written the statuses before writtenEnd, of which those before finalEnd cannot change.
	finalEnd, writtenEnd int64
}

func readTransactionBounds(ctx context.Context, conn *pgx.Conn) (bounds transactionBounds, _ error) {
	var next string
	var oldestActiveXID, frozenXID uint32
	if err := conn.QueryRow(ctx, `
		SELECT next_xid, oldest_active_xid, (SELECT datfrozenxid FROM pg_database ORDER BY age(datfrozenxid) DESC LIMIT 1)
		FROM pg_control_checkpoint()`).Scan(&next, &oldestActiveXID, &frozenXID); err != nil {
		return bounds, fmt.Errorf("read the store's transaction IDs: %w", err)
	}
	var epoch, nextXID uint32
	if _, err := fmt.Sscanf(next, "%d:%d", &epoch, &nextXID); err != nil {
		return bounds, fmt.Errorf("parse next_xid %q: %w", next, err)
	}
	addEpoch := func(xid uint32) int64 { return int64(epoch)<<32 + int64(nextXID) + int64(int32(xid-nextXID)) }
	bounds.frozenEnd, bounds.writtenEnd = addEpoch(frozenXID), addEpoch(nextXID)
	if nextXID == firstNormalXID {
		bounds.writtenEnd -= firstNormalXID // Only that transaction creates the first page of an epoch.
	}
	if oldestActiveXID != 0 { // A shutdown checkpoint has none, although transactions can be prepared.
		bounds.finalEnd = min(addEpoch(oldestActiveXID), bounds.writtenEnd)
	}
	return bounds, nil
}
