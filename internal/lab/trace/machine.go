package trace

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// MachineUsage is the mean use of a machine over an interval.
type MachineUsage struct {
	UserCores   float64 `json:"user_cores"`
	SystemCores float64 `json:"system_cores"`
	// InterruptCores is mostly the network stack.
	InterruptCores float64 `json:"interrupt_cores"`
	StolenCores    float64 `json:"stolen_cores"`
	// DiskWaitCores are idle while a process that ran on them waits for a disk. IdleCores are the other idle ones.
	DiskWaitCores float64 `json:"disk_wait_cores"`
	IdleCores     float64 `json:"idle_cores"`
	// ReceiveRate and SendRate are in bytes per second, without the loopback interface.
	ReceiveRate float64 `json:"received_bytes_per_second"`
	SendRate    float64 `json:"sent_bytes_per_second"`
}

// machineCounters are cumulative.
type machineCounters struct {
	time    time.Time
	cpu     procfs.CPUStat
	network procfs.NetDevLine
}

func readMachineCounters(filesystem procfs.FS) (machineCounters, error) {
	stat, statErr := filesystem.Stat()
	interfaces, networkErr := filesystem.NetDev()
	if err := errors.Join(statErr, networkErr); err != nil {
		return machineCounters{}, fmt.Errorf("read the machine's counters: %w", err)
	}
	delete(interfaces, "lo")
	return machineCounters{time.Now(), stat.CPUTotal, interfaces.Total()}, nil
}

func (c machineCounters) getUsageSince(earlier machineCounters) MachineUsage {
	seconds := c.time.Sub(earlier.time).Seconds()
	return MachineUsage{
		UserCores:      (c.cpu.User + c.cpu.Nice - earlier.cpu.User - earlier.cpu.Nice) / seconds,
		SystemCores:    (c.cpu.System - earlier.cpu.System) / seconds,
		InterruptCores: (c.cpu.IRQ + c.cpu.SoftIRQ - earlier.cpu.IRQ - earlier.cpu.SoftIRQ) / seconds,
		StolenCores:    (c.cpu.Steal - earlier.cpu.Steal) / seconds,
		DiskWaitCores:  (c.cpu.Iowait - earlier.cpu.Iowait) / seconds,
		IdleCores:      (c.cpu.Idle - earlier.cpu.Idle) / seconds,
		ReceiveRate:    float64(c.network.RxBytes-earlier.network.RxBytes) / seconds,
		SendRate:       float64(c.network.TxBytes-earlier.network.TxBytes) / seconds,
	}
}
