package wal

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/source"
	"slipstream/internal/source/sourcetest"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
	"slipstream/internal/testsupport"
)

// FuzzDecoder replays real WAL in which one record is altered.
func FuzzDecoder(f *testing.F) {
	b := newBacklog(f, userTypesSQL, func(primary *fixture) {
		primary.exec(`BEGIN; CREATE TABLE mixed (id int PRIMARY KEY, value outer_pair, note text); CALL publish('mixed');
			INSERT INTO mixed VALUES (1, ROW(1, ARRAY['(t,1,a,{sad})'::pair], '[1,2]', '{"a": [1]}'), random_text(3000)) ON CONFLICT DO NOTHING;
			SAVEPOINT a; ALTER TABLE mixed ADD feeling mood DEFAULT 'ok', REPLICA IDENTITY FULL; UPDATE mixed SET id = 2;
			SAVEPOINT b; TRUNCATE mixed; ROLLBACK TO b; DELETE FROM mixed; INSERT INTO slipstream.schema_change VALUES (1, 'x'); PREPARE TRANSACTION 'p'`,
			"COMMIT PREPARED 'p'", "VACUUM FULL pg_enum")
	})
	b.server.Kill()
	from := b.loadCheckpoint()
	var batch xlog.Batch
	testsupport.RequireNoError(f, xlog.NewReader(from.Format, from.Position).Parse(slices.Concat(b.messages...), &batch))
	f.Add(uint16(0), uint8(0), uint8(0), uint16(0), []byte{})
	for part := range uint8(4) {
		f.Add(uint16(len(batch.Records)/(2+int(part))), part, uint8(0), uint16(2), []byte{1})
	}

	f.Fuzz(func(t *testing.T, index uint16, part, truncatedSize uint8, offset uint16, mask []byte) {
		records := slices.Clone(batch.Records)
		target := &records[int(index)%len(records)]
		*target = *target.Clone()
		field := &target.Main
		if part%4 == 1 && len(target.Blocks) > 0 {
			field = &target.Blocks[0].Data
		}
		switch {
		case len(mask) > 0 && part%4 == 2:
			target.Info ^= mask[0] & 0xf0
		case len(mask) > 0 && part%4 == 3:
			target.XID ^= uint32(mask[0])
		case len(*field) > 0:
			for maskIndex, bits := range mask {
				(*field)[(int(offset)+maskIndex)%len(*field)] ^= bits
			}
			*field = slices.Clip((*field)[:max(len(*field)-int(truncatedSize), 0)])
		}

		recorder := &sourcetest.Recorder{}
		assembler := source.NewAssembler(recorder)
		d, err := newDecoder(from, assembler, 0, nil)
		testsupport.RequireNoError(t, errors.Join(err, assembler.Reset(from.History)))
		_, err = d.decode(records, endOfWAL)
		if err != nil && !errors.Is(err, ErrUndecodable) && !errors.Is(err, change.ErrGap) {
			t.Fatalf("decode returned %v, expected ErrUndecodable or ErrGap", err)
		}
		if len(mask) == 0 && truncatedSize == 0 && (err != nil || len(recorder.GetCommitted()) != 2) {
			t.Fatalf("the unaltered WAL gave %d commits and %v, expected 2", len(recorder.GetCommitted()), err)
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	path := filepath.Join(f.TempDir(), checkpointFileName)
	saved := checkpoint{Format: xlog.Format{MajorVersion: 18, SegmentSize: 1 << 24}, Position: 42, Catalog: &catalog.State{Database: catalog.Database{OID: 5}}}
	testsupport.RequireNoError(f, saveState(path, &saved))
	encoded, err := os.ReadFile(path)
	testsupport.RequireNoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, content []byte) {
		var parsed checkpoint
		if err := parseState(content, &parsed); err == nil && parsed.Position != saved.Position || err != nil && bytes.Equal(content, encoded) {
			t.Fatalf("parseState returned %+v and %v, expected the saved checkpoint", parsed, err)
		}
	})
}

// replaySocket reads a fixed input and discards what is written.
type replaySocket struct {
	net.Conn
	input *bytes.Reader
}

func (s replaySocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (replaySocket) Write(data []byte) (int, error)    { return len(data), nil }
func (replaySocket) SetReadDeadline(time.Time) error   { return nil }
func (replaySocket) SetWriteDeadline(time.Time) error  { return nil }

func FuzzStreamMessages(f *testing.F) {
	f.Add(slices.Concat([]byte("d\x00\x00\x00\x1ew"), make([]byte, 25), []byte("d\x00\x00\x00\x16k"), make([]byte, 17),
		[]byte("c\x00\x00\x00\x04Z\x00\x00\x00\x05IE\x00\x00\x00\x0cC58P01\x00\x00")))
	buffer := make([]byte, messageBufferSize)
	f.Fuzz(func(t *testing.T, input []byte) {
		s := &stream{}
		s.setSocket(replaySocket{input: bytes.NewReader(input)})
		for byteCount := uint64(0); ; {
			data, err := s.readWAL(buffer)
			if byteCount += uint64(len(data)); s.received.Load() != byteCount {
				t.Fatalf("the received position is %d after %d bytes", s.received.Load(), byteCount)
			}
			if err != nil {
				return
			}
		}
	})
}
