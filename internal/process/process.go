// Package process starts, finds and signals Linux processes, including those of another parent.
package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strconv"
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
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID)) // An exited process is not paused.
	return bytes.HasPrefix(status[bytes.LastIndexByte(status, ')')+1:], []byte(" T"))
}

// ReadCommandLine returns the NUL-separated arguments of pid, or "" if it has exited.
func ReadCommandLine(pid int) string {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return string(commandLine)
}

// List returns the processes whose command line isExpected accepts.
func List(isExpected func(commandLine string) bool) ([]int, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	var pids []int
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && isExpected(ReadCommandLine(pid)) {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}
