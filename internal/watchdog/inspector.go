package watchdog

// ProcessID identifies a process of the store.
type ProcessID int

// Activity is an observation of some processes.
type Activity struct {
	// Progress keeps changing while one of the processes works.
	Progress uint64
	// IsDiskBusy is set while another process of the store waits for the disk, and the observed ones perhaps for that process.
	IsDiskBusy bool
}

// Suspension is a period in which the kernel keeps a process of the store from running.
// Two observations are equal only if the process has not run between them.
type Suspension struct {
	Process ProcessID
	// Cause is empty if the process is not suspended.
	Cause      string
	SleepCount uint64
}

// Inspector reaches the store's processes through the kernel, so none of its methods waits for the store.
type Inspector interface {
	// ListProcesses returns the sessions, whoever opened them, and the background processes.
	ListProcesses() []ProcessID
	MeasureActivity(ids []ProcessID) Activity
	// MeasureCheckpoint observes the process that does the work of a checkpoint.
	MeasureCheckpoint() Activity
	// ReadSuspension also reports whether a tracer has work to do, after which it may continue the process.
	ReadSuspension(id ProcessID) (suspension Suspension, isTracerBusy bool)
	// HasLightweightLockWait reports whether a process waits for a lock that is held within a statement.
	HasLightweightLockWait() bool
	// ResumeStopped continues the processes that a signal has stopped, and returns their number.
	ResumeStopped() int
}
