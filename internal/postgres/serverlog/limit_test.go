package serverlog

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"slipstream/internal/testsupport"
)

func TestUnreadRecordsAreBounded(t *testing.T) {
	t.Parallel()
	log := openLog(t, "warning")
	// Like a backend, it ignores SIGXFSZ. Each input line has a count and a record.
	writer := exec.CommandContext(t.Context(), "sh", "-c", `trap '' XFSZ; while read -r count record; do
		yes "$record" | head -n "$count" >&2; echo; done`)
	writer.Stderr = log.File()
	input, err := writer.StdinPipe()
	testsupport.RequireNoError(t, err)
	output, err := writer.StdoutPipe()
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, writer.Start())
	defer func() { _, _ = input.Close(), writer.Wait() }()
	writeRecords := func(count int, record string) {
		fmt.Fprint(input, count, " ", record)
		_, err := bufio.NewReader(output).ReadString('\n')
		testsupport.RequireNoError(t, err)
	}
	testsupport.RequireNoError(t, log.LimitProcesses(func() []int { return []int{writer.Process.Pid} }))
	const headroom = 1 << 20
	log.limit.headroom = headroom
	collect, otherRecord := subscribe(t, log, uint32(writer.Process.Pid)), formatLine("0//1", "LOG:  plan:")
	for range 8 {
		writeRecords(headroom/4/len(otherRecord), otherRecord)
		if transcript := collect(); transcript != "" {
			t.Fatalf("the subscriber has received %q while the log was read", transcript)
		}
	}

	writeRecords(8*headroom/len(otherRecord), otherRecord)
	var status unix.Stat_t
	testsupport.RequireNoError(t, unix.Fstat(log.descriptor, &status))
	if usedBytes := status.Blocks * 512; usedBytes > 2*headroom {
		t.Errorf("the unread log uses %d bytes, expected about %d", usedBytes, headroom)
	}
	if transcript, expected := collect(), fmt.Sprintf("<%d >", KindLoss); transcript != expected {
		t.Errorf("the subscriber has received %q after failed writes, expected %q", transcript, expected)
	}
	writeRecords(1, formatLine(fmt.Sprint(writer.Process.Pid, "//5"), "LOG:  slipstream report: later"))
	if transcript := collect(); !strings.HasSuffix(transcript, fmt.Sprintf("<%d ><%d 55000>later", KindLoss, KindReport)) {
		t.Errorf("the subscriber has received %q, expected the later report", transcript)
	}
}
