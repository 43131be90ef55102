package gateway

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
)

// A RowDescription has the table OID and the attribute number of each column. Drivers look them up in the catalogs, which a
// router reads on the primary outside a READ ONLY transaction. There the gateway therefore sends the primary's values.

// relationOriginSQL returns the primary's OID of the relation $1, and its attribute numbers in the order of the store's.
// A view has the same numbers on both.
const relationOriginSQL = `
	SELECT id, ARRAY(
		SELECT CASE WHEN is_table THEN coalesce((SELECT sub::int2 FROM slipstream.object
			WHERE class = 'column' AND oid = id AND (definition ->> 'name')::name = attname), 0::int2) ELSE attnum END
		FROM pg_attribute a WHERE attrelid = $1 AND attnum > 0 ORDER BY a.attnum)
	FROM (SELECT id, true FROM slipstream.table_state WHERE store_oid = $1
		UNION ALL SELECT oid, definition ->> 'kind' NOT IN ('v', 'S') FROM slipstream.object WHERE class = 'relation' AND store_oid = $1 LIMIT 1) r(id, is_table)`

// relationOrigin is a row of relationOriginSQL, or zero for a relation that the primary lacks.
type relationOrigin struct {
	oid              uint32
	attributeNumbers []int16
}

// originCache holds the origins that have been needed since the latest schema change, by the store's OID.
type originCache struct {
	mutex           sync.Mutex
	catalogRevision uint64
	origins         map[uint32]relationOrigin
}

// findOrigin reads the origin again if it lacks attributeNumber, because the store can be ahead of the published revision.
func (s *session) findOrigin(storeOID uint32, attributeNumber int16) (origin relationOrigin, err error) {
	cache, catalogRevision := &s.server.routers.origins, s.server.config.Publisher.CatalogRevision()
	s.poller.Lock(&cache.mutex)
	if cache.origins == nil || cache.catalogRevision < catalogRevision {
		cache.origins, cache.catalogRevision = map[uint32]relationOrigin{}, catalogRevision
	}
	origins := cache.origins
	origin, isCached := origins[storeOID]
	cache.mutex.Unlock()
	if isCached && (origin.oid == 0 || int(attributeNumber) <= len(origin.attributeNumbers)) {
		return origin, nil
	}
	s.poller.RunBlocking(func() { origin, err = s.server.catalog.readOrigin(storeOID) })
	if err == nil {
		s.poller.Lock(&cache.mutex)
		origins[storeOID] = origin
		cache.mutex.Unlock()
	}
	return origin, err
}

func (c *catalog) readOrigin(storeOID uint32) (origin relationOrigin, err error) {
	err = c.run(func(ctx context.Context, conn *pgx.Conn) error {
		return ignoreNoRows(conn.QueryRow(ctx, relationOriginSQL, storeOID).Scan(&origin.oid, &origin.attributeNumbers))
	})
	return origin, err
}

// needsPrimaryOrigins reports whether the session's client reads the catalogs on the primary now.
func (s *session) needsPrimaryOrigins() bool {
	return s.router.hello.HasPrimary && !s.transaction.isExplicit
}

// relayDescription forwards the backend's RowDescription of size bytes with the primary's origins.
func (s *session) relayDescription(size int) {
	const originSize, typeSize = 6, 12
	message := make([]byte, 0, size)
	if !s.consumeResponse(size, func(piece []byte) { message = append(message, piece...) }) {
		return
	}
	fields := pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}
	for range fields.ReadUint16() {
		fields.ReadCString()
		encoded := fields.ReadBytes(originSize)
		fields.ReadBytes(typeSize)
		if fields.IsMalformed || binary.BigEndian.Uint32(encoded) < change.FirstUserOID {
			continue
		}
		attributeNumber := int16(binary.BigEndian.Uint16(encoded[4:]))
		origin, err := s.findOrigin(binary.BigEndian.Uint32(encoded), attributeNumber)
		if err != nil {
			s.fail(describeLoadFailure(err))
			return
		}
		if int(attributeNumber) > len(origin.attributeNumbers) {
			origin.oid, attributeNumber = 0, 0
		} else if attributeNumber > 0 {
			attributeNumber = origin.attributeNumbers[attributeNumber-1]
		}
		binary.BigEndian.PutUint32(encoded, origin.oid)
		binary.BigEndian.PutUint16(encoded[4:], uint16(attributeNumber))
	}
	s.clientOutput = append(s.clientOutput, message...)
}
