package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// A violated bound has its cause before the violation's time, and a stall has its end after it.
	excerptLinesBefore, excerptLinesAfter = 60, 20
	maxExcerptLineLength                  = 400
)

// FormatLogExcerpt merges the logs of the relays, replicas and routers of a finished run, and returns the lines around failureTime.
func FormatLogExcerpt(outputDirectory string, failureTime time.Time) string {
	type entry struct {
		time time.Time
		text string
	}
	var entries []entry
	paths, _ := filepath.Glob(filepath.Join(outputDirectory, "logs", "*-*[0-9].log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		for line := range strings.Lines(string(content)) {
			timestamp, message, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "time="), " ")
			if loggedAt, err := time.Parse(time.RFC3339, timestamp); err == nil {
				node := strings.TrimSuffix(filepath.Base(path), ".log")
				entries = append(entries, entry{loggedAt, fmt.Sprintf("%s %s %.*s\n", loggedAt.UTC().Format("15:04:05.000"), node, maxExcerptLineLength, message)})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return a.time.Compare(b.time) })
	index, _ := slices.BinarySearchFunc(entries, failureTime, func(logged entry, at time.Time) int { return logged.time.Compare(at) })
	var excerpt strings.Builder
	for _, logged := range entries[max(0, index-excerptLinesBefore):min(len(entries), index+excerptLinesAfter)] {
		excerpt.WriteString(logged.text)
	}
	return excerpt.String()
}
