package server

import (
	"encoding/json"
	"os"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
)

const hiddenFileName = "hidden.json"

// hiddenFile lists each commit that the visibilityGate has passed on before the primary showed it, for a relay that restarts during a stall.
// The log has no transaction IDs. The file is a savedHiddenCommits, followed by one hiddenCommit for each later commit.
// Like a hint, it is not synced, and errors are ignored.
type hiddenFile struct {
	path string
	// appender is open from the first appendCommit after replaceCommits.
	appender *os.File
}

type savedHiddenCommits struct {
	Run     change.Run     `json:"run"`
	Commits []hiddenCommit `json:"commits"`
}

// readCommits returns the commits before a torn one, or none if the file is of another run.
func (f *hiddenFile) readCommits(run change.Run) []hiddenCommit {
	file, err := os.Open(f.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	var saved savedHiddenCommits
	if decoder.Decode(&saved) != nil || saved.Run != run {
		return nil
	}
	for {
		var commit hiddenCommit
		if decoder.Decode(&commit) != nil {
			return saved.Commits
		}
		saved.Commits = append(saved.Commits, commit)
	}
}

func (f *hiddenFile) replaceCommits(run change.Run, commits []hiddenCommit) {
	f.close()
	datadir.WriteHint(f.path, savedHiddenCommits{run, commits})
}

// appendCommit takes constant time, because it also gets every commit that awaits no standby.
func (f *hiddenFile) appendCommit(commit hiddenCommit) {
	if f.appender == nil {
		appender, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return
		}
		f.appender = appender
	}
	_ = json.NewEncoder(f.appender).Encode(commit)
}

func (f *hiddenFile) hasAppendedCommits() bool { return f.appender != nil }

func (f *hiddenFile) close() {
	if f.appender != nil {
		_ = f.appender.Close()
		f.appender = nil
	}
}
