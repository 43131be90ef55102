package serverlog

import (
	"bytes"
	"slices"
	"strconv"
)

const (
	// linePrefix has the time, the process ID, that of the parallel leader, the process's line number and the SQLSTATE.
	linePrefix = "%m [%p/%P/%l/%e] "
	// maxHeadSize is how much of a field's first line is parsed.
	maxHeadSize = 8 << 10
)

// Kind is what a Fragment holds.
type Kind uint8

const (
	// KindReport is the first line of a message after the words "slipstream report: ".
	KindReport Kind = iota + 1
	// KindQueryTree and KindPlan start a record of debug_print_rewritten and of debug_print_plan.
	KindQueryTree
	KindPlan
	// KindText is the next part of such a record, which ends with its context.
	KindText
	// KindNotification is a record of trace_notify.
	KindNotification
	// KindLoss stands for records that the server could not write, or that exceeded maxQueuedBytes.
	KindLoss
)

// Fragment is a record, or a part of one.
type Fragment struct {
	Kind Kind
	// Code is the SQLSTATE of a report.
	Code string
	// Text is in the database's encoding.
	Text []byte
}

// PostgreSQL does not translate these.
var messagePrefixes = []struct {
	text string
	kind Kind
}{
	{"slipstream report: ", KindReport}, {"rewritten parse tree:", KindQueryTree}, {"plan:", KindPlan},
	{"Async_Listen(", KindNotification}, {"Async_Notify(", KindNotification},
}

// ClassifyMessage returns the kind of a record with message and the rest of message, or zero.
func ClassifyMessage(message []byte) (kind Kind, rest []byte) {
	for _, prefix := range messagePrefixes {
		rest, isMatch := bytes.CutPrefix(message, []byte(prefix.text))
		if isTree := prefix.kind == KindQueryTree || prefix.kind == KindPlan; isMatch && (!isTree || len(rest) == 0) {
			return prefix.kind, rest
		}
	}
	return 0, nil
}

// field is the first line of a record's message, detail, context or other field.
type field struct {
	processID, leaderID uint32
	lineNumber          uint64
	code, label, text   []byte
}

// parseField fails for a line that a library has written to stderr.
func parseField(line []byte) (parsed field, ok bool) {
	_, rest, _ := bytes.Cut(line, []byte(" ["))
	var numbers [3]uint64
	for index := range numbers {
		var digits []byte
		digits, rest, _ = bytes.Cut(rest, []byte("/"))
		number, err := strconv.ParseUint(string(digits), 10, 64)
		if isLeaderID := index == 1; err != nil && (!isLeaderID || len(digits) > 0) {
			return field{}, false
		}
		numbers[index] = number
	}
	parsed = field{processID: uint32(numbers[0]), leaderID: uint32(numbers[1]), lineNumber: numbers[2]}
	parsed.code, rest, _ = bytes.Cut(rest, []byte("] "))
	parsed.label, parsed.text, ok = bytes.Cut(rest, []byte(":  "))
	return parsed, ok
}

// recordState describes the record that is being read.
type recordState struct {
	processID uint32
	// isInLine is set if the last byte was no newline.
	isInLine bool
	isOutput bool
	// treeReceiver is set for a query tree or plan that has a subscriber.
	treeReceiver *Subscription
}

// detailLabels holds the labels of the fields that follow a message. lc_messages can translate them.
var detailLabels = []string{"DETAIL", "HINT", "QUERY", "CONTEXT", "LOCATION", "STATEMENT", "BACKTRACE"}

// isOwnLabel tells a record of kind from a client's error, notice or context that has the same text.
func isOwnLabel(kind Kind, label string) bool {
	isTranslated := !slices.Contains(levels, label) && !slices.Contains(detailLabels, label)
	return isTranslated || label == "LOG" || label == "DEBUG" && kind == KindNotification
}

// beginField updates l.record for a field whose first line starts with line. A field with a translated label continues the record.
func (l *Log) beginField(line []byte) {
	next, ok := parseField(line)
	if !ok {
		l.record = recordState{isOutput: true}
		return
	}
	receiver := l.subscriptions[next.leaderID]
	if next.leaderID == 0 {
		if receiver = l.subscriptions[next.processID]; receiver != nil {
			receiver.checkLineNumber(next.lineNumber)
		}
	}
	level := slices.Index(levels, string(next.label))
	switch kind, rest := ClassifyMessage(next.text); {
	case kind != 0 && isOwnLabel(kind, string(next.label)):
		if l.record = (recordState{processID: next.processID}); receiver == nil {
			break
		}
		if receiver.add(Fragment{kind, string(next.code), rest}); kind == KindQueryTree || kind == KindPlan {
			l.record.treeReceiver = receiver
		}
	case level >= 0 || next.processID != l.record.processID:
		l.record = recordState{processID: next.processID, isOutput: level < 0 || level >= l.outputLevel}
	}
}
