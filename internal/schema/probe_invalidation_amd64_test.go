package schema

import (
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

// A transaction is visible before it sends its invalidations. The test stops its backend between the two.
func TestProbeCoversNoCommitBeforeItsInvalidations(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE TABLE salary (id int PRIMARY KEY, amount int); GRANT SELECT (amount) ON salary TO PUBLIC")
	relay, writer := p.primaryServer.Open(t), p.primaryServer.Open(t)
	pgtest.Exec(t, writer, "BEGIN; UPDATE pg_attribute SET attacl = NULL WHERE attrelid = 'salary'::regclass AND attname = 'amount'")
	xid := pgtest.QueryValue[uint32](t, writer, "SELECT pg_current_xact_id()::xid")
	earlierVersion, err := capture.ProbeCatalogs(t.Context(), relay)
	p.must(err)
	isCovered := func() bool {
		snapshot, err := capture.ReadRoleSnapshot(t.Context(), relay)
		p.must(err)
		version, err := capture.ProbeCatalogs(t.Context(), relay)
		if p.must(err); snapshot.Includes(xid) && version == earlierVersion {
			t.Errorf("the snapshot includes transaction %d, but the probe has not changed", xid)
		}
		return snapshot.Includes(xid)
	}

	committed := make(chan error, 1)
	runAtBreakpoint(t, int(writer.PgConn().PID()), "AtEOXact_Inval", func() {
		go func() { committed <- writer.PgConn().Exec(t.Context(), "COMMIT").Close() }()
	}, func() {
		if !pgtest.QueryValue[bool](t, relay, "SELECT attacl IS NULL FROM pg_attribute WHERE attrelid = 'salary'::regclass AND attname = 'amount'") {
			t.Error("the transaction is not visible at the breakpoint")
		}
		isCovered()
	})
	if p.must(<-committed); !isCovered() {
		t.Errorf("the snapshot lacks transaction %d after its end", xid)
	}
}

// runAtBreakpoint calls trigger, and then inspect while the idle process processID is stopped at its next call of function.
func runAtBreakpoint(t *testing.T, processID int, function string, trigger, inspect func()) {
	const breakpointInstruction = 0xCC
	runtime.LockOSThread() // Only the attaching thread may trace.
	defer runtime.UnlockOSThread()
	err := syscall.PtraceAttach(processID)
	if errors.Is(err, syscall.EPERM) {
		t.Skip("the test may not trace its server")
	}
	testsupport.RequireNoError(t, err)
	defer func() { testsupport.RequireNoError(t, syscall.PtraceDetach(processID)) }()
	waitForSignal := func(expected syscall.Signal) {
		for {
			var status syscall.WaitStatus
			if _, err := syscall.Wait4(processID, &status, syscall.WALL, nil); errors.Is(err, syscall.EINTR) {
				continue
			} else if err != nil || !status.Stopped() {
				t.Fatalf("process %d has the status %#x and the error %v, expected a stop", processID, status, err)
			}
			if status.StopSignal() == expected {
				return
			}
			testsupport.RequireNoError(t, syscall.PtraceCont(processID, int(status.StopSignal())))
		}
	}
	waitForSignal(syscall.SIGSTOP)
	address, original := findFunctionAddress(t, processID, function), make([]byte, 1)
	_, peekErr := syscall.PtracePeekText(processID, address, original)
	_, pokeErr := syscall.PtracePokeText(processID, address, []byte{breakpointInstruction})
	testsupport.RequireNoError(t, errors.Join(peekErr, pokeErr, syscall.PtraceCont(processID, 0)))
	trigger()
	waitForSignal(syscall.SIGTRAP)
	var registers syscall.PtraceRegs
	testsupport.RequireNoError(t, syscall.PtraceGetRegs(processID, &registers))
	registers.SetPC(uint64(address))
	_, pokeErr = syscall.PtracePokeText(processID, address, original)
	testsupport.RequireNoError(t, errors.Join(pokeErr, syscall.PtraceSetRegs(processID, &registers)))
	inspect()
}

func findFunctionAddress(t *testing.T, processID int, function string) uintptr {
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", processID))
	testsupport.RequireNoError(t, err)
	defer program.Close()
	symbols, err := program.DynamicSymbols()
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == function })
	if index < 0 {
		t.Fatalf("the server exports no function %s (error: %v)", function, err)
	}
	var loadAddress uint64
	if program.Type == elf.ET_DYN { // The program is the first mapping.
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", processID))
		testsupport.RequireNoError(t, err)
		_, err = fmt.Sscanf(string(mappings), "%x-", &loadAddress)
		testsupport.RequireNoError(t, err)
	}
	return uintptr(loadAddress + symbols[index].Value)
}
