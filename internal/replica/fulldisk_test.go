package replica

import (
	"log/slog"
	"os"
	"testing"

	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
	"slipstream/internal/schema/description"
	"slipstream/internal/snapshot"
	"slipstream/internal/store"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestWrongStoreIsWithdrawnDespiteAFullDisk(t *testing.T) {
	for _, cause := range []error{store.ErrDamaged, description.ErrReseed} {
		s := &supervisor{node: &node{
			logger: slog.New(slog.DiscardHandler), directory: t.TempDir(), database: "served", medium: &storefiles.Medium{}, publisher: snapshot.NewPublisher(snapshot.Config{}),
			serverConfig: postgres.Config{Directory: "/proc"}, // This file system reports no free space.
		}}
		testsupport.RequireNoError(t, datadir.WriteJSON(s.getSeedStatePath(), seedState{}))
		s.handleFailure(t.Context(), cause)
		if _, err := s.readSeedState(); !s.isDiskFull() || s.database != "" || s.seedCause == nil || !os.IsNotExist(err) {
			t.Errorf("after %q the replica is %s, serves database %q, and reads seeded.json with the error %v", cause, s.phase, s.database, err)
		}
	}
}
