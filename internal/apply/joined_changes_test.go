package apply

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/change"
)

// joiningStore opens sessions that implement SchemaChangeJoiner, and records the number of payloads of each call.
type joiningStore struct {
	*modelStore
	payloadCounts []int
}

type joiningSession struct {
	*modelSession
	owner *joiningStore
}

func (j *joiningStore) Connect(ctx context.Context) (Session, error) {
	session, err := j.modelStore.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return joiningSession{session.(*modelSession), j}, nil
}

func (s joiningSession) ApplySchemaChanges(ctx context.Context, payloads [][]byte, barrier change.Barrier) error {
	s.owner.payloadCounts = append(s.owner.payloadCounts, len(payloads))
	for _, payload := range payloads {
		if err := s.ChangeSchema(ctx, payload, barrier); err != nil {
			return err
		}
	}
	return nil
}

func TestConsecutiveSchemaChangesReachTheSessionTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScenario(t, Config{})
		store, config := &joiningStore{modelStore: s.store}, s.engine.config
		config.Store = store
		s.engine = New(config)
		s.start()
		transaction, expected := &modelTransaction{}, []int{40, 3}
		for _, count := range expected {
			s.writeRows(transaction.addInsert, count, count+1)
			for range count {
				s.primary.addSchemaChange(transaction, createObject, s.primary.pickTable())
			}
		}
		s.primary.commit(transaction)
		s.deliverAndExpectPublished(time.Second)
		if !slices.Equal(store.payloadCounts, expected) {
			t.Errorf("ApplySchemaChanges got %v payloads, expected %v", store.payloadCounts, expected)
		}
	})
}
