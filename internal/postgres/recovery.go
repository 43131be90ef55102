package postgres

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Ordinary crash recovery accepts connections only after a checkpoint has written every page that redo changed.
// A standby that is promoted replays the same WAL, and then runs that checkpoint in the background.
const (
	standbySignalFile = "standby.signal"
	promoteSignalFile = "promote"
)

const backupLabelFile = "backup_label"

// NoPageImagesSetting is the line of postgresql.auto.conf that turns page images off.
const NoPageImagesSetting = "full_page_writes = off\n"

// ControlData has the values that pg_controldata prints, by their labels.
type ControlData map[string]string

// IsShutDown reports whether the server can start without recovery.
func (d ControlData) IsShutDown() bool { return d["Database cluster state"] == "shut down" }

// ReadControlData returns no error, and none of the usual labels, if the control file is unreadable.
func (s *Server) ReadControlData(ctx context.Context) (ControlData, error) {
	output, err := s.ReadProgramOutput(ctx, "pg_controldata", ChildDirectory+"/data")
	return parseLabeledValues(output), err
}

// parseLabeledValues parses lines of the form "label: value".
func parseLabeledValues(text string) map[string]string {
	values := map[string]string{}
	for line := range strings.Lines(text) {
		label, value, _ := strings.Cut(line, ":")
		values[label] = strings.TrimSpace(value)
	}
	return values
}

// prepareRecovery reports whether the server will start as a standby, and so needs requestPromotion.
func (s *Server) prepareRecovery(ctx context.Context) (needsPromotion bool, err error) {
	if !s.config.RecoversByPromotion {
		return false, nil
	}
	data, err := s.ReadControlData(ctx)
	if err != nil {
		return false, err
	}
	if err := s.removeUnusableTwoPhaseFiles(ctx, data); err != nil {
		return false, err
	}
	// A standby would wait for the missing WAL of an incomplete backup, where crash recovery fails.
	if !s.hasFile(standbySignalFile) && (data.IsShutDown() || data["wal_level setting"] != "replica" || s.hasFile(backupLabelFile) || s.canLackPages(data)) {
		return false, nil
	}
	return true, s.replaceFile(standbySignalFile, "")
}

// canLackPages reports whether no checkpoint has followed the previous promotion, and the WAL can lack page images. A standby
// would require all pages at the point of that promotion, even those of a file whose removal comes later in the WAL.
func (s *Server) canLackPages(data ControlData) bool {
	settings, _ := os.ReadFile(filepath.Join(s.DataDirectory(), "postgresql.auto.conf")) // The file is optional.
	return data["Minimum recovery ending location"] != "0/0" && !s.hasUnfinishedPromotion(data) &&
		(data["Latest checkpoint's full_page_writes"] == "off" || strings.Contains(string(settings), NoPageImagesSetting))
}

// hasUnfinishedPromotion reports whether a promotion has created a timeline that the control file does not name. Crash recovery
// would continue the older timeline, and the next recovery as a standby would look for its checkpoint on the newer one.
func (s *Server) hasUnfinishedPromotion(data ControlData) bool {
	timeline, err := strconv.ParseUint(data["Min recovery ending loc's timeline"], 10, 32)
	return err == nil && s.hasFile(fmt.Sprintf("pg_wal/%08X.history", timeline+1))
}

// requestPromotion takes effect at the end of the WAL. The postmaster ignores it before it has a startup process.
func (s *Server) requestPromotion() error {
	if !s.hasFile("postmaster.pid") {
		return nil // The signal would end a postmaster that has no handlers yet.
	}
	if !s.hasFile(promoteSignalFile) {
		if err := s.replaceFile(promoteSignalFile, ""); err != nil {
			return err
		}
	}
	s.signalPostmaster(syscall.SIGUSR1)
	return nil
}

func (s *Server) signalPostmaster(signal syscall.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process != nil {
		_ = s.process.Signal(signal) // Fails if it has exited.
	}
}

func (s *Server) hasFile(name string) bool {
	_, err := os.Stat(filepath.Join(s.DataDirectory(), name))
	return err == nil
}
