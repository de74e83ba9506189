// Package process starts, finds and signals Linux processes, including those of another parent.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const exitPollInterval = 25 * time.Millisecond

// Process is a running or exited process.
type Process struct {
	PID int
	// Exited is closed when the process has exited.
	Exited <-chan struct{}
	handle *os.Process
}

// Start starts command and reaps it when it exits.
func Start(command *exec.Cmd) (*Process, error) {
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The caller learns the cause from the process's log.
		close(exited)
	}()
	return &Process{PID: command.Process.Pid, Exited: exited, handle: command.Process}, nil
}

// Adopt returns the process pid if isExpected accepts its command line, or nil.
func Adopt(pid int, isExpected func(commandLine string) bool) *Process {
	if pid <= 0 {
		return nil
	}
	handle, err := os.FindProcess(pid)
	if err != nil || !isExpected(ReadCommandLine(pid)) {
		return nil
	}
	exited := make(chan struct{})
	go func() {
		for isExpected(ReadCommandLine(pid)) {
			time.Sleep(exitPollInterval)
		}
		close(exited)
	}()
	return &Process{PID: pid, Exited: exited, handle: handle}
}

// HasExited reports whether Exited is closed.
func (p *Process) HasExited() bool {
	select {
	case <-p.Exited:
		return true
	default:
		return false
	}
}

// Signal sends signal, unless the process has exited.
func (p *Process) Signal(signal syscall.Signal) { _ = p.handle.Signal(signal) }

// IsPaused reports whether the process has been stopped by a signal such as SIGSTOP.
func (p *Process) IsPaused() bool {
	state, _ := readStat(p.PID)
	return state == "T"
}

// ReadParentPID returns the pid of the parent of pid, or 0 if pid has exited.
func ReadParentPID(pid int) int {
	_, parentPID := readStat(pid)
	return parentPID
}

// readStat returns zero values for a process that has exited.
func readStat(pid int) (state string, parentPID int) {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, _ = fmt.Sscan(string(content[bytes.LastIndexByte(content, ')')+1:]), &state, &parentPID)
	return state, parentPID
}

// ReadCommandLine returns the NUL-separated arguments of pid, or "" if it has exited.
func ReadCommandLine(pid int) string {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(commandLine)
}

// processTable is the result of one scan of /proc.
type processTable struct {
	startTime    time.Time
	pids         []int
	commandLines []string
}

var (
	scanMutex sync.Mutex
	lastScan  processTable
)

// scanProcesses returns a scan that started after the call. Concurrent callers
// share one, because it takes tens of milliseconds on a host with many instances.
func scanProcesses() (processTable, error) {
	callTime := time.Now()
	scanMutex.Lock()
	defer scanMutex.Unlock()
	if lastScan.startTime.After(callTime) {
		return lastScan, nil
	}
	table := processTable{startTime: time.Now()}
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return table, err
	}
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			table.pids, table.commandLines = append(table.pids, pid), append(table.commandLines, ReadCommandLine(pid))
		}
	}
	lastScan = table
	return table, nil
}

// Visit calls visit for each running process.
func Visit(visit func(pid int, commandLine string)) error {
	table, err := scanProcesses()
	for index, pid := range table.pids {
		visit(pid, table.commandLines[index])
	}
	return err
}

// List returns the processes whose command line isExpected accepts.
func List(isExpected func(commandLine string) bool) (pids []int, err error) {
	err = Visit(func(pid int, commandLine string) {
		if isExpected(commandLine) {
			pids = append(pids, pid)
		}
	})
	return pids, err
}

// SignalAll sends signals to each process that List returns, and returns those.
func SignalAll(isExpected func(commandLine string) bool, signals ...syscall.Signal) ([]int, error) {
	pids, err := List(isExpected)
	for _, pid := range pids {
		if err := signalIfExpected(pid, isExpected, signals); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return nil, fmt.Errorf("signal process %d: %w", pid, err)
		}
	}
	return pids, err
}

// signalIfExpected checks the command line while it holds a handle, because another process may have got pid since a scan.
func signalIfExpected(pid int, isExpected func(commandLine string) bool, signals []syscall.Signal) error {
	handle, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	if isExpected(ReadCommandLine(pid)) {
		for _, signal := range signals {
			err = errors.Join(err, handle.Signal(signal))
		}
	}
	return errors.Join(err, handle.Release())
}
