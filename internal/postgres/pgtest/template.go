package pgtest

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"slipstream/internal/postgres"
)

const (
	controlFilePath = "global/pg_control"
	// walSystemIDOffset is that of xlp_sysid in the first page header of a WAL segment.
	walSystemIDOffset = 24
)

// templateEntry is a file or directory that initdb has created.
type templateEntry struct {
	path    string
	info    fs.FileInfo
	content []byte
}

// templates maps the directory of an installation to the result of its initdb without further arguments.
var (
	templateMutex sync.Mutex
	templates     = map[string][]templateEntry{}
)

// initializeFromTemplate has the effect of Initialize for a new server without InitdbArguments, but runs initdb only once in a process.
func initializeFromTemplate(ctx context.Context, server *postgres.Server) (err error) {
	key := server.Installation().BinDirectory
	templateMutex.Lock()
	entries := templates[key]
	if entries != nil {
		templateMutex.Unlock()
		return writeTemplate(entries, server.DataDirectory())
	}
	defer templateMutex.Unlock()
	if err = server.Initialize(ctx); err == nil {
		if entries, err = readTemplate(server.DataDirectory()); err == nil {
			templates[key] = entries
		}
	}
	return err
}

func readTemplate(directory string) (entries []templateEntry, err error) {
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		entry := templateEntry{path: strings.TrimPrefix(path[len(directory):], "/"), info: info}
		if err == nil && !info.IsDir() {
			entry.content, err = os.ReadFile(path)
		}
		entries = append(entries, entry)
		return err
	})
	return entries, err
}

// writeTemplate gives the copy a system identifier of its own, because nodes tell primaries apart by it.
// Its upper half is the time of initdb in seconds, which must be in the past.
func writeTemplate(entries []templateEntry, directory string) (err error) {
	systemID := binary.NativeEndian.AppendUint64(nil, rand.Uint64()>>2)
	for _, entry := range entries {
		path, content := filepath.Join(directory, entry.path), entry.content
		if entry.path == controlFilePath {
			if content, err = replaceSystemID(content, systemID); err != nil {
				return err
			}
		}
		if entry.info.IsDir() {
			err = os.Mkdir(path, entry.info.Mode().Perm())
		} else if err = os.WriteFile(path, content, entry.info.Mode().Perm()); err == nil && filepath.Dir(entry.path) == "pg_wal" {
			err = overwriteBytes(path, walSystemIDOffset, systemID)
		}
		owner := entry.info.Sys().(*syscall.Stat_t)
		if err = errors.Join(err, os.Lchown(path, int(owner.Uid), int(owner.Gid))); err != nil {
			return err
		}
	}
	return nil
}

// replaceSystemID returns pg_control with another first field. The offset of its checksum depends on the version.
func replaceSystemID(control, systemID []byte) ([]byte, error) {
	table := crc32.MakeTable(crc32.Castagnoli)
	for offset := len(systemID); offset+4 <= len(control); offset += 4 {
		if crc32.Checksum(control[:offset], table) == binary.NativeEndian.Uint32(control[offset:]) {
			changed := append(systemID[:len(systemID):len(systemID)], control[len(systemID):]...)
			binary.NativeEndian.PutUint32(changed[offset:], crc32.Checksum(changed[:offset], table))
			return changed, nil
		}
	}
	return nil, errors.New(controlFilePath + " has no valid checksum")
}

func overwriteBytes(path string, offset int64, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, offset)
	return errors.Join(err, file.Close())
}
