package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Linux divides busy cores equally among sessions (autogroups), unless a cgroup controls the CPU. Every PostgreSQL
// process starts a session, so all threads of a Go process together get the share of one backend, and
// each of them waits behind every backend. journal/decisions/scheduling.md has the measurements.

const (
	autogroupPath = "/proc/self/autogroup"
	// raisedNiceValue is the share of 28 processes.
	raisedNiceValue = -15
)

// IsSessionLeader reports whether the process started its own session, as a service does.
func IsSessionLeader() bool {
	sessionID, err := unix.Getsid(0)
	return err == nil && sessionID == os.Getpid()
}

// RaiseSessionPriority gives all processes of the caller's session the CPU share of many
// PostgreSQL backends, until restore is called. It needs CAP_SYS_NICE or an RLIMIT_NICE that allows raisedNiceValue.
func RaiseSessionPriority() (restore func(), err error) {
	content, err := os.ReadFile(autogroupPath)
	if err != nil {
		return func() {}, err
	}
	var groupName string
	var previous int
	if _, err := fmt.Sscanf(string(content), "%s nice %d", &groupName, &previous); err != nil {
		return func() {}, fmt.Errorf("parse %s: %w", autogroupPath, err)
	}
	setNiceValue := func(value int) error { return os.WriteFile(autogroupPath, []byte(strconv.Itoa(value)), 0) }
	return func() { _ = setNiceValue(previous) }, setNiceValue(min(previous, raisedNiceValue))
}

// RaiseBackendPriority gives the PostgreSQL process pid the CPU share of many others, for the rest of its life. It needs the same privilege.
// The process's own value counts within a cgroup that controls the CPU, and that of its session otherwise.
func RaiseBackendPriority(pid int) error {
	return errors.Join(unix.Setpriority(unix.PRIO_PROCESS, pid, raisedNiceValue),
		os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(strconv.Itoa(raisedNiceValue)), 0))
}
