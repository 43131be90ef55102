package server

import (
	"context"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/datadir"
	"slipstream/internal/primary"
)

// The watermark file is a hint.
const watermarkFileName = "watermark.json"

// advanceWatermark fails if the primary has lost commits on its timeline. It runs before each connection
// of the source, and once a second to bound the loss that goes unnoticed.
func (o *primaryOrigin) advanceWatermark(ctx context.Context, conn *pgx.Conn) error {
	o.mutex.Lock()
	previous, relayID := o.watermark, o.identity.ID
	o.mutex.Unlock()
	next, err := primary.AdvanceWatermark(ctx, conn, relayID, previous)
	if err != nil {
		return err
	}
	o.mutex.Lock()
	o.watermark = next
	o.mutex.Unlock()
	// Heartbeats and the status take o.mutex, and must not wait for the disk.
	o.watermarkFileMutex.Lock()
	defer o.watermarkFileMutex.Unlock()
	datadir.WriteHint(filepath.Join(o.directory, watermarkFileName), next)
	return nil
}

// forgetWatermark precedes a new log, which depends on no earlier state of the primary.
func (o *primaryOrigin) forgetWatermark() error {
	o.mutex.Lock()
	o.watermark = primary.Watermark{}
	o.mutex.Unlock()
	return os.RemoveAll(filepath.Join(o.directory, watermarkFileName))
}
