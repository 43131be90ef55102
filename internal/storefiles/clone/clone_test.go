package clone

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"slipstream/internal/pgwire"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
	"slipstream/internal/testsupport"
)

// changeRandomly changes pages in each way that the WAL records, and moves the source's checkpoint past such changes.
func (f *fixture) changeRandomly(random *rand.Rand) {
	id := random.IntN(40000)
	f.exec(fmt.Sprintf("UPDATE wide SET amount = amount + 1 WHERE id IN (%d, %d)", id, random.IntN(40000)), [...]string{
		fmt.Sprintf("DELETE FROM wide WHERE id BETWEEN %d AND %[1]d + 30", id),
		fmt.Sprintf("INSERT INTO churn SELECT id, repeat('%d', 50) FROM generate_series(1, %d) id ON CONFLICT DO NOTHING", id, id/20),
		fmt.Sprintf("DELETE FROM churn WHERE id > %d", id/100),
		"VACUUM churn", "VACUUM wide", "CHECKPOINT",
		fmt.Sprintf("TRUNCATE replaced; INSERT INTO replaced SELECT generate_series(1, %d)", id/20),
		fmt.Sprintf("BEGIN; DROP TABLE replaced; CREATE TABLE replaced AS SELECT %d AS id; COMMIT", id),
	}[random.IntN(8)])
}

func TestCloneOfAChangingSourceContinuesAfterInterruptionsOfBothSides(t *testing.T) {
	t.Parallel()
	f, directory, random := newFixture(t), t.TempDir(), rand.New(rand.NewPCG(1, 1))
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f.runLocked(func() {
		f.beforeBlock = func() {
			if f.changeRandomly(random); f.blockCount.Load() == 20 {
				interrupt()
			}
		}
	})
	if _, err := newReceiver(directory, f.address, testToken, nil).Fetch(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("Fetch returned %v, expected its interruption", err)
	}
	f.fetchOneRound(directory)
	changeUnseen := func() {
		f.runLocked(func() {
			for range 30 {
				f.changeRandomly(random)
			}
			f.exec("CHECKPOINT")
		})
	}
	changeUnseen()
	f.crash()
	changeUnseen()
	f.blockCount.Store(0)
	totalBytes := f.fetchOneRound(directory).GetStatus().TotalBytes
	if readBytes := f.blockCount.Load() * blockBytes; readBytes > totalBytes/2 {
		t.Errorf("after the crash, the source has read up to %d of %d bytes again", readBytes, totalBytes)
	}
	changeUnseen()
	f.completeClone(directory)
	if slotCount := f.countSlots(); slotCount != 0 {
		t.Errorf("the source still has %d slots", slotCount)
	}
}

// The backup's checkpoint writes the transaction's file, and the commit removes it before it is read.
func TestCloneOmitsTheFileOfAPreparedTransactionThatEnds(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t), t.TempDir()
	f.runLocked(func() {
		f.exec("BEGIN; INSERT INTO prepared VALUES (1); PREPARE TRANSACTION 'ending'")
		f.beforeBlock = sync.OnceFunc(func() { f.exec("COMMIT PREPARED 'ending'") })
	})
	receiver := newReceiver(directory, f.address, testToken, nil)
	receiver.config.maxFinalWALBytes = maxFinalWALBytes
	_, err := receiver.Fetch(testsupport.NewContext(t))
	testsupport.RequireNoError(t, err)
	f.completeClone(directory)
}

func TestCloneWithoutUsableProgressComparesItsBlocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	widePath := pgtest.QueryValue[string](t, f.conn, "SELECT pg_relation_filepath('wide')")
	for name, invalidate := range map[string]func(*Receiver) error{
		"the source has dropped the WAL at its limit": func(*Receiver) error {
			f.maxWALBytes.Store(0)
			pgtest.WaitUntil(t, "the slot is dropped", func() bool { return f.countSlots() == 0 })
			f.maxWALBytes.Store(1 << 30)
			return nil
		},
		"the source has another history": func(r *Receiver) error {
			r.progress.Cursor.Checksum++
			return errors.Join(r.saveProgress(), overwritePage(filepath.Join(r.GetFilesPath(), widePath), 3000, 0))
		},
		"a received file is truncated": func(r *Receiver) error { return os.Truncate(filepath.Join(r.GetFilesPath(), widePath), 20<<20) },
	} {
		t.Log(name)
		directory := t.TempDir()
		interrupted := f.fetchOneRound(directory)
		f.runLocked(func() { f.exec("UPDATE wide SET amount = amount + 1 WHERE id < 100", "CHECKPOINT") })
		testsupport.RequireNoError(t, invalidate(interrupted))
		if receiver := f.completeClone(directory); receiver.GetReceivedBytes() >= interrupted.GetReceivedBytes() {
			t.Errorf("%s: received %d bytes, and %d for the whole store", name, receiver.GetReceivedBytes(), interrupted.GetReceivedBytes())
		}
	}
}

func TestOutageOfThePrimaryDoesNotCountAsAWaitForTheSource(t *testing.T) {
	t.Parallel()
	const outageDuration = time.Hour
	address := serveSource(t, &Source{GetToken: func() string { return testToken }, Logger: slog.New(slog.DiscardHandler)})
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		receiver := newReceiver(directory, address, testToken, sync.OnceValue(func() error {
			time.Sleep(outageDuration) // No relay accepts a hold meanwhile.
			return nil
		}))
		receiver.progress.Peer = address
		if _, err := receiver.Fetch(t.Context()); !errors.Is(err, ErrUnavailable) || time.Since(startTime) < outageDuration+minSourceWait {
			t.Errorf("Fetch returned %v after %s, expected ErrUnavailable %s after the outage", err, time.Since(startTime), minSourceWait)
		}
	})
}

func overwritePage(path string, pageNumber int64, value byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Repeat([]byte{value}, backup.PageBytes), pageNumber*backup.PageBytes)
	return errors.Join(err, file.Close())
}

func expectUnavailable(t *testing.T, receiver *Receiver, expectedReason string) {
	t.Helper()
	if _, err := receiver.Fetch(testsupport.NewContext(t)); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), expectedReason) {
		t.Errorf("Fetch returned %v, expected ErrUnavailable with %q", err, expectedReason)
	}
}

func TestSourceServesOneCloneAndNoDamagedPage(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	second := newReceiver(t.TempDir(), f.address, testToken, nil)
	first := newReceiver(t.TempDir(), f.address, testToken, func() error {
		for range 2 {
			if isWaiting, err := second.tryPeers(t.Context()); !isWaiting || err != nil || second.failures[f.address].Code != refusedAsBusy {
				t.Errorf("a second receiver does not wait: %v, %v", err, second.failures)
			}
			second.config.ListPeers = func(context.Context) []string { return nil } // The relay answers too late.
		}
		return errInterrupted
	})
	if _, err := first.Fetch(t.Context()); !errors.Is(err, errInterrupted) {
		t.Fatalf("Fetch returned %v before the end of a round", err)
	}

	path := filepath.Join(f.server.DataDirectory(), pgtest.QueryValue[string](t, f.conn, "SELECT pg_relation_filepath('wide')"))
	testsupport.RequireNoError(t, errors.Join(f.guard.RecordSizes(t.Context(), f.conn), f.guard.ScrubPages(t.Context(), f.conn), overwritePage(path, 7, 1)))
	expectUnavailable(t, second, "the page at offset 57344 of its file base/")

	testsupport.RequireNoError(t, overwritePage(path, 7, 0))
	expectUnavailable(t, newReceiver(t.TempDir(), f.address, testToken, nil), `relation "wide" has zeros in page 7`)
	pgtest.WaitUntil(t, "the source has stopped", func() bool {
		f.source.mutex.Lock()
		defer f.source.mutex.Unlock()
		return f.source.run == nil
	})
	if err := f.stop(); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("the source has ended with %v, expected store.ErrDamaged", err)
	}
}

func TestBothSidesNeedTheToken(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ sourceToken, receiverToken, expectedReason string }{
		{testToken, testToken, "it is not applying changes"},
		{"", "", "it is not applying changes"},
		{testToken, "another token", "it denies access"},
		{testToken, "", "it denies access"},
		{"", testToken, "it denies access"},
	} {
		address := serveSource(t, &Source{GetToken: func() string { return test.sourceToken }, Logger: slog.New(slog.DiscardHandler)})
		expectUnavailable(t, newReceiver(t.TempDir(), address, test.receiverToken, nil), test.expectedReason)
	}

	// Behind a local proxy, any client has a socket of a trusted account.
	conn, err := net.Dial("tcp", serveSource(t, &Source{GetToken: func() string { return "" }, Logger: slog.New(slog.DiscardHandler)}))
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	_, err = conn.Write(pgwire.EncodeStartup(map[string]string{OptionName: withoutToken}))
	testsupport.RequireNoError(t, errors.Join(err, readVerdict(conn), binary.Read(conn, binary.BigEndian, &localTokenAddress{})))
	encrypted := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	if err := errors.Join(sendProof(encrypted, "", "receiver"), readVerdict(encrypted)); err == nil || !strings.Contains(err.Error(), "it denies access") {
		t.Errorf("the handshake without the local token returned %v", err)
	}

	// A gateway of the previous release answers with an error message.
	accepted, dialed := testsupport.OpenTCPPair(t)
	_, err = accepted.Write(pgwire.AppendMessage(nil, 'E'))
	testsupport.RequireNoError(t, err)
	if _, err := authenticateSource(dialed, testToken); err == nil || !strings.Contains(err.Error(), "serves no clones") {
		t.Errorf("the handshake with an earlier release returned %v", err)
	}
}

// recordingConn copies what it reads and writes.
type recordingConn struct {
	net.Conn
	transcript *bytes.Buffer
}

func (c recordingConn) Read(buffer []byte) (int, error) {
	return io.TeeReader(c.Conn, c.transcript).Read(buffer)
}
func (c recordingConn) Write(data []byte) (int, error) {
	return io.MultiWriter(c.transcript, c.Conn).Write(data)
}

func TestTokenEncryptsTheConnection(t *testing.T) {
	t.Parallel()
	conn, err := net.Dial("tcp", serveSource(t, &Source{GetToken: func() string { return testToken }}))
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	var transcript bytes.Buffer
	authenticated, err := authenticateSource(recordingConn{conn, &transcript}, testToken)
	testsupport.RequireNoError(t, err)
	_, err = newLink(authenticated).call(request{Operation: describe})
	if err == nil || err.Error() != "it is not applying changes" {
		t.Fatalf("describe returned %v", err)
	}
	for _, text := range []string{testToken, string(describe), err.Error()} {
		if strings.Contains(transcript.String(), text) {
			t.Errorf("%q has crossed the network as plain text", text)
		}
	}
}

func TestStreamsOfALaggingSourceShareOneInterval(t *testing.T) {
	t.Parallel()
	s := &session{sourceRun: &sourceRun{SourceStore: SourceStore{IsLagging: func() bool { return true }}}, ctx: t.Context()}
	startTime := time.Now()
	var streams sync.WaitGroup
	for range minStreamCount {
		streams.Go(s.waitWhileLagging)
	}
	if streams.Wait(); time.Since(startTime) < minStreamCount*laggingBlockInterval {
		t.Errorf("%d blocks were admitted within %s", minStreamCount, time.Since(startTime))
	}
}

func TestProfileNamesWhatPreventsAClone(t *testing.T) {
	own := Profile{Architecture: "amd64", MajorVersion: 18, WALSegmentBytes: 16 << 20, ExcludeTables: []string{"a", "b"}, Migrations: []string{"001", "002"}}
	for expected, alter := range map[string]func(*Profile){
		"": func(p *Profile) {
			p.ExcludeTables, p.Migrations, p.Libraries = []string{"b", "a"}, p.Migrations[:1], map[string]string{"libc": "2.36", "extension hstore": "1.8"}
		},
		"architecture is arm64":     func(p *Profile) { p.Architecture = "arm64" },
		"PostgreSQL 17":             func(p *Profile) { p.MajorVersion = 17 },
		`--exclude-table ["a"]`:     func(p *Profile) { p.ExcludeTables = []string{"a"} },
		`--include-table ["c"]`:     func(p *Profile) { p.IncludeTables = []string{"c"} },
		"segments have 64 MB":       func(p *Profile) { p.WALSegmentBytes = 64 << 20 },
		`migration "003"`:           func(p *Profile) { p.Migrations = []string{"001", "003"} },
		`version of libc is "2.27"`: func(p *Profile) { p.Libraries = map[string]string{"libc": "2.27"} },
	} {
		source := own
		alter(&source)
		err := errors.Join(own.checkSource(source), source.CheckLibraries(map[string]string{"libc": "2.36"}))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected %q", err, expected)
		}
	}
}

// A relation's file number can be used again, and its later segments belong to it too.
func TestResetRelationLosesThePagesOfAllItsSegments(t *testing.T) {
	files := []image.Extent{{Path: "base/1/20", Size: backup.PageBytes}, {Path: "base/1/20.1", Size: backup.PageBytes}, {Path: "base/1/200", Size: 3 * backup.PageBytes}}
	p := newProgress()
	p.startRound(files)
	p.addFetched(files[1])
	p.applyChanges(changes{ResetRelations: []string{"base/1/20"}, Pages: map[string][]uint32{"base/1/200": {1}}})
	p.addFetched(files[0])
	p.addFetched(files[2])
	var missing []image.Extent
	for _, file := range files {
		for part := range listMissing(file, p.Pages[file.Path]) {
			missing = append(missing, part)
		}
	}
	if actual, expected := fmt.Sprint(missing), "[{base/1/20 0 8192} {base/1/20.1 0 8192} {base/1/200 8192 8192}]"; actual != expected {
		t.Errorf("the missing extents are %s, expected %s", actual, expected)
	}
}

func FuzzDecodeProgress(f *testing.F) {
	saved := newProgress()
	saved.Pages["base/1/2"] = pageSet{0x0f}
	encoded, err := saved.encode()
	testsupport.RequireNoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded := decodeProgress(bytes.NewReader(content))
		if !cloneIDPattern.MatchString(decoded.CloneID) || decoded.Pages == nil || bytes.Equal(content, encoded) && decoded.CloneID != saved.CloneID {
			t.Errorf("decoded %+v", decoded)
		}
	})
}
