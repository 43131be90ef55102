package relay

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
)

// The watermark file is not synced, and a missing or torn one is ignored: an older watermark is still true.
const watermarkFileName = "watermark.json"

func readWatermark(directory string) (watermark primary.Watermark) {
	content, _ := os.ReadFile(filepath.Join(directory, watermarkFileName))
	if json.Unmarshal(content, &watermark) != nil {
		return primary.Watermark{}
	}
	return watermark
}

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
	path := filepath.Join(o.directory, watermarkFileName)
	// A full disk is reported by the log, and must not keep the source from connecting.
	if content, err := json.Marshal(next); err == nil && os.WriteFile(path+".new", content, 0o600) == nil {
		_ = os.Rename(path+".new", path)
	}
	return nil
}
