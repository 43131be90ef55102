package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/jackc/pglogrepl"
)

// A complete file of pg_twophase has a multiple of twoPhaseAlignment bytes, and then a checksum of 4 bytes that is written separately.
const twoPhaseAlignment = 8

var nextXIDPattern = regexp.MustCompile(`CHECKPOINT_\w+ redo .*; xid (\d+):(\d+);`)

// removeUnusableTwoPhaseFiles removes two kinds of state files that a checkpoint has written after the one at which recovery
// starts. Redo restores their transactions from the PREPARE records.
//
// PostgreSQL 17 and 18 fail to remove the file of a transaction that began after that checkpoint, because they compute its name with
// the previous epoch. Redo then skips the PREPARE record, so the transaction counts as aborted until the next restart reads the file.
//
// A file whose write was interrupted prevents the start. If it was truncated later instead, its transaction is lost like one without a file.
func (s *Server) removeUnusableTwoPhaseFiles(ctx context.Context, data ControlData) error {
	directory := filepath.Join(s.DataDirectory(), "pg_twophase")
	entries, _ := os.ReadDir(directory) // The server reports an unreadable directory.
	if len(entries) == 0 || data.IsShutDown() {
		return nil
	}
	nextName, err := s.readNextTwoPhaseFileName(ctx, data)
	if err != nil || nextName == "" {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		isFuture := len(entry.Name()) == len(nextName) && entry.Name() >= nextName
		if isFuture || info.Mode().IsRegular() && info.Size()%twoPhaseAlignment == 0 {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// readNextTwoPhaseFileName returns the next transaction ID of the checkpoint at which recovery starts, as a file name of PostgreSQL 17 and later.
// The control file can have a later checkpoint's ID. The name is empty if the checkpoint is unreadable, which the server reports.
func (s *Server) readNextTwoPhaseFileName(ctx context.Context, data ControlData) (string, error) {
	location, timelineText := data["Latest checkpoint location"], data["Latest checkpoint's TimeLineID"]
	if content, err := os.ReadFile(filepath.Join(s.DataDirectory(), backupLabelFile)); err == nil {
		label := parseLabeledValues(string(content))
		location, timelineText = label["CHECKPOINT LOCATION"], label["START TIMELINE"]
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	// Each of these is zero if its text is invalid.
	lsn, _ := pglogrepl.ParseLSN(location)
	timeline, _ := strconv.ParseUint(timelineText, 10, 32)
	segmentBytes, _ := strconv.ParseUint(data["Bytes per WAL segment"], 10, 32)
	if segmentBytes == 0 {
		return "", nil
	}
	segment := fmt.Sprintf("%08X%08X%08X", timeline, uint32(lsn>>32), uint32(lsn)/uint32(segmentBytes))
	output, err := s.ReadProgramOutput(ctx, "pg_waldump", "--path="+ChildDirectory+"/data/pg_wal", "--start="+lsn.String(), "--limit=1", segment)
	match := nextXIDPattern.FindStringSubmatch(output)
	if match == nil {
		return "", err
	}
	// The pattern admits only digits.
	epoch, _ := strconv.ParseUint(match[1], 10, 32)
	xid, _ := strconv.ParseUint(match[2], 10, 32)
	return fmt.Sprintf("%08X%08X", epoch, xid), nil
}
