package clone

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"slipstream/internal/change"
	"slipstream/internal/storefiles/image"
)

const (
	blockBytes = 2 << 20
	// keepAlivePeriod is the interval between the responses with IsPending.
	keepAlivePeriod = time.Second
	silenceTimeout  = 10 * time.Second
	// sessionTimeout frees a source whose receiver is paused or cut off.
	sessionTimeout = 20 * time.Second
)

// operation is what a request asks for.
type operation string

// A connection's first request is describe or read. The connection on which open has succeeded controls the clone.
const (
	// describe returns Profile. With a CloneID, a source that serves another clone refuses it at little cost.
	describe operation = "describe"
	// open reserves the source for CloneID, and reports whether it has the WAL from Cursor on.
	open operation = "open"
	// startRound returns Position and the Listing of the data files.
	startRound operation = "start_round"
	// listChanges returns the Changes from Cursor through Position, or through the present flush position, which it returns.
	// The source may then recycle the WAL before KeptFrom.
	listChanges operation = "list_changes"
	// finishRound ends the backup, once the store has committed Position, unless it has more than MaxWALBytes. Its Listing has the WAL.
	finishRound operation = "finish_round"
	// confirm checks the source's files once more, and releases its WAL.
	confirm operation = "confirm"
	// read returns the block of Extents after the response, unless it has Hash. What the files lack is sent as zeros.
	read operation = "read"
)

type request struct {
	Operation   operation
	CloneID     string
	Cursor      cursor
	KeptFrom    change.Position
	Position    change.Position
	MaxWALBytes int64
	Extents     []image.Extent
	Hash        xxh3.Uint128
	// PrefersCompression lets the source send the block as a zstd frame.
	PrefersCompression bool
}

type response struct {
	// IsPending announces another response.
	IsPending bool
	Refusal   *refusal

	Profile     Profile
	IsResumable bool
	Position    change.Position
	Listing     *listing
	Changes     changes
	Hash        xxh3.Uint128
	// RemovedPaths are the files of a block that no longer exist.
	RemovedPaths []string
	// CompressedBytes is zero for a block that is sent as it is. CompressionTime includes the wait for an encoder, and is part of SourceTime.
	CompressedBytes             int
	CompressionTime, SourceTime time.Duration
}

// refusalCode classifies a refusal by what the receiver does next.
type refusalCode string

const (
	// refusedAsBusy means that the source serves another clone. The receiver waits, or asks another peer.
	refusedAsBusy refusalCode = "busy"
	// refusedForNow means that a receiver which has made progress tries again.
	refusedForNow refusalCode = "unavailable"
	// refusedForGood means that the receiver does not ask this peer again.
	refusedForGood refusalCode = "unusable"
)

// refusal is a failure that is the source's or the network's, and not the receiver's own.
type refusal struct {
	Code    refusalCode
	Message string
	// IsAwaitable is the result of Source.IsAwaitable.
	IsAwaitable bool
}

func (r *refusal) Error() string { return r.Message }

func newRefusal(code refusalCode, format string, arguments ...any) *refusal {
	return &refusal{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// asRefusal returns the refusal that err wraps, or else a temporary one.
func asRefusal(err error) *refusal {
	if wrapped, isRefusal := errors.AsType[*refusal](err); isRefusal {
		return wrapped
	}
	return &refusal{Code: refusedForNow, Message: err.Error()}
}

// listing is a backup.FileList.
type listing struct {
	Directories []string
	// Files have an Offset of zero.
	Files    []image.Extent
	Contents map[string][]byte
	// SegmentBytes is the size to which the files of a WAL listing are extended.
	SegmentBytes int64
}

func newListing() *listing { return &listing{Contents: map[string][]byte{}} }

func (l *listing) AddDirectory(path string) { l.Directories = append(l.Directories, path) }
func (l *listing) AddFile(path string, size int64) {
	l.Files = append(l.Files, image.Extent{Path: path, Size: int(size)})
}
func (l *listing) AddContent(path string, content []byte) { l.Contents[path] = content }

// validateExtents accepts the extents of files in a data directory that have at most maxBytes in all.
func validateExtents(extents []image.Extent, maxBytes int) error {
	for _, part := range extents {
		if !filepath.IsLocal(part.Path) || part.Offset < 0 || part.Size < 0 || part.Size > maxBytes {
			return newRefusal(refusedForGood, "the extent of %d bytes at offset %d of %q is invalid", part.Size, part.Offset, part.Path)
		}
		maxBytes -= part.Size
	}
	return nil
}

// link is an authenticated connection. Messages are encoded by gob, and a block follows its response.
type link struct {
	conn    net.Conn
	reader  *bufio.Reader
	encoder *gob.Encoder
	decoder *gob.Decoder
	// compressed is the buffer for the latest block.
	compressed []byte
	// These are the receiver's. roundTrip is from a handshake.
	compression compressionChoice
	roundTrip   time.Duration
}

func newLink(conn net.Conn) *link {
	reader := bufio.NewReader(conn) // With it, gob reads no byte beyond a message.
	return &link{conn: conn, reader: reader, encoder: gob.NewEncoder(conn), decoder: gob.NewDecoder(reader)}
}

func (l *link) send(message any, timeout time.Duration) error {
	_ = l.conn.SetWriteDeadline(time.Now().Add(timeout)) // On failure the write fails too.
	return l.encoder.Encode(message)
}

// call returns the final response to a request. Its error is a *refusal.
func (l *link) call(sent request) (answer response, _ error) {
	err := l.send(sent, silenceTimeout)
	for answer.IsPending = true; err == nil && answer.IsPending; {
		answer = response{}
		_ = l.conn.SetReadDeadline(time.Now().Add(silenceTimeout))
		err = l.decoder.Decode(&answer)
	}
	if err != nil {
		return answer, newRefusal(refusedForNow, "%s: %v", sent.Operation, err)
	} else if answer.Refusal != nil {
		return answer, answer.Refusal
	}
	return answer, nil
}
