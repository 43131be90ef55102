package scan

import (
	"context"
	"fmt"

	"slipstream/internal/storedvalue"
)

// temporaryArrayReader exists on the primary only during the read of one range, whose transaction is rolled back.
const temporaryArrayReader = "pg_temp.slipstream_read_array_bytes"

// createArrayReader grants the function to every role, because a read can run as the table's owner. No other session can call it.
func (r *Reader) createArrayReader(ctx context.Context) error {
	r.hasWritten = true
	statements := fmt.Sprintf(storedvalue.CreateReaderSQL+"GRANT EXECUTE ON FUNCTION %[1]s TO PUBLIC", temporaryArrayReader)
	if _, err := r.conn.Exec(ctx, scanDDLSettingsSQL+statements); err != nil {
		return fmt.Errorf("only a superuser can read a type whose text is rounded: %w", err)
	}
	return nil
}
