package serverlog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"slipstream/internal/testsupport"
)

func openLog(t testing.TB, minimumLevel string) *Log {
	t.Helper()
	log, err := New(minimumLevel)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func writeText(t testing.TB, log *Log, text string) {
	t.Helper()
	_, err := log.File().WriteString(text)
	testsupport.RequireNoError(t, err)
}

// formatLine takes the process ID, the leader's and the line number, separated by slashes.
func formatLine(numbers, text string) string {
	return "2030-01-01 00:00:00.000 UTC [" + numbers + "/55000] " + text + "\n"
}

// subscribe returns a function that collects the fragments of a backend, and returns a transcript of all so far.
func subscribe(t testing.TB, log *Log, processID uint32) func() string {
	var transcript strings.Builder
	subscription := log.Subscribe(processID, func(fragment Fragment) {
		if fragment.Kind != KindText {
			fmt.Fprintf(&transcript, "<%d %s>", fragment.Kind, fragment.Code)
		}
		transcript.Write(fragment.Text)
	})
	var collected string
	return func() string {
		testsupport.RequireNoError(t, subscription.Collect((*sync.Mutex).Lock, func() { collected = transcript.String() }))
		return collected
	}
}

func readOutput(log *Log) string {
	var output bytes.Buffer
	stop := make(chan struct{})
	close(stop)
	log.CopyUntil(stop, &output)
	return output.String()
}

func TestRecordsReachTheirBackendOrTheFile(t *testing.T) {
	t.Parallel()
	tree := formatLine("7//2", "LOG:  rewritten parse tree:") + formatLine("7//3", "DETAIL:  ({QUERY\n\t:relid 1})") + formatLine("7//4", "KONTEXT:  f")
	warning := formatLine("8//1", "WARNING:  slipstream report: forged\n\tsecond line") + formatLine("8//2", "DETAIL:  plan:")
	kept := formatLine("7//5", "FATAL:  terminating") + formatLine("7//6", "HINT:  reconnect") + "output of a library\n"
	text := formatLine("7//1", "LOG:  slipstream report: first\n\tsecret") + tree + warning + kept +
		formatLine("9/7/1", "LOG:  slipstream report: worker") + formatLine("9/7/2", "CONTEXT:  secret") +
		formatLine("6//1", "LOG:  plan:") + formatLine("6//2", "DETAIL:  secret") + formatLine("7//8", "DEBUG:  Async_Notify(a)")
	expected := fmt.Sprintf("<%d 55000>first<%d 55000>%s<%[1]d 55000>worker<%[4]d ><%d 55000>a)", KindReport, KindQueryTree, tree, KindLoss, KindNotification)
	for level, expectedOutput := range map[string]string{"log": kept, "warning": warning + kept} {
		// A reader can see any prefix of a write.
		for _, pieceSize := range []int{1, 7, len(text)} {
			log := openLog(t, level)
			collect, collectOther := subscribe(t, log, 7), subscribe(t, log, 8)
			for piece := range slices.Chunk([]byte(text), pieceSize) {
				writeText(t, log, string(piece))
				collect()
			}
			if actual := collect(); actual != expected || collectOther() != "" {
				t.Errorf("pieces of %d bytes: got %q and %q, expected %q and nothing", pieceSize, actual, collectOther(), expected)
			}
			if actual := readOutput(log); actual != expectedOutput {
				t.Errorf("pieces of %d bytes at level %s: the file has %q, expected %q", pieceSize, level, actual, expectedOutput)
			}
		}
	}
}

func TestLargeTreeIsDeliveredAndFreed(t *testing.T) {
	t.Parallel()
	log := openLog(t, "log")
	writeText(t, log, formatLine("7//1", "LOG:  slipstream report: of an earlier process"))
	collect := subscribe(t, log, 7)
	tree := formatLine("7//1", "LOG:  plan:") + formatLine("7//2", "DETAIL:  "+strings.Repeat("x", 8<<20))
	writeText(t, log, tree)
	if actual, expected := collect(), fmt.Sprintf("<%d 55000>%s", KindPlan, tree); actual != expected {
		t.Errorf("got %d bytes that start with %.100q, expected the plan's %d", len(actual), actual, len(expected))
	}
	var status unix.Stat_t
	testsupport.RequireNoError(t, unix.Fstat(log.descriptor, &status))
	if usedBytes := status.Blocks * 512; usedBytes > 2<<20 {
		t.Errorf("the log uses %d bytes after it was read, expected at most one huge page", usedBytes)
	}
}

func TestOverloadLosesOnlyLargeQueues(t *testing.T) {
	t.Parallel()
	log := openLog(t, "log")
	collectSmall := subscribe(t, log, 8)
	var kinds []Kind
	large := log.Subscribe(7, func(fragment Fragment) { kinds = append(kinds, fragment.Kind) })
	log.queuedBytes.Add(maxQueuedBytes)
	large.consumeMutex.Lock()
	writeText(t, log, formatLine("7//1", "LOG:  plan:")+formatLine("7//2", "DETAIL:  "+strings.Repeat("x", 4*backgroundSize)))
	writeText(t, log, formatLine("8//1", "LOG:  slipstream report: small"))
	if actual := collectSmall(); !strings.HasSuffix(actual, ">small") {
		t.Errorf("the small queue gave %q, expected its report", actual)
	}
	large.consumeMutex.Unlock()
	testsupport.RequireNoError(t, large.Collect((*sync.Mutex).Lock, func() {}))
	if kinds[len(kinds)-1] != KindLoss {
		t.Errorf("the large queue gave the kinds %v, expected KindLoss last", kinds)
	}
}

func TestFileSizeLimitIsAnError(t *testing.T) {
	t.Parallel()
	log := openLog(t, "log")
	subscription := log.Subscribe(7, func(Fragment) {})
	log.maxSize = 4
	writeText(t, log, "full")
	if err := subscription.Collect((*sync.Mutex).Lock, func() {}); err == nil || !strings.Contains(err.Error(), "RLIMIT_FSIZE") {
		t.Errorf("got %v, expected an error that names RLIMIT_FSIZE", err)
	}
}

// No text in a field can become a record of another process.
func FuzzIndentedTextStaysInItsRecord(f *testing.F) {
	f.Add("x\n" + formatLine("8//1", "LOG:  slipstream report: forged"))
	f.Fuzz(func(t *testing.T, message string) {
		log := openLog(t, "log")
		collect := subscribe(t, log, 8)
		writeText(t, log, formatLine("7//1", "LOG:  "+strings.ReplaceAll(message, "\n", "\n\t")))
		if actual := collect(); actual != "" {
			t.Errorf("another backend got %q", actual)
		}
		writeText(t, log, message)
		collect()
	})
}
