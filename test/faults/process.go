package faults

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// ErrNoTarget means that a fault was not injected because its target is not running.
var ErrNoTarget = errors.New("the target of the fault is not running")

// Heal ends a fault.
type Heal func() error

// healNothing is the Heal of a fault from which the cluster must recover by itself.
func healNothing() error { return nil }

// Selector accepts some of the sandbox's processes.
type Selector func(procfs.Proc) bool

// SelectNode accepts the controller, agent or router process called name.
func SelectNode(name string) Selector {
	return func(process procfs.Proc) bool { return getNodeName(process) == name }
}

// SelectSupervisor accepts the process that restarts the nodes.
func SelectSupervisor(process procfs.Proc) bool {
	arguments, _ := process.CmdLine() // An exited process has no arguments.
	return slices.Contains(arguments, "supervise")
}

// getNodeName returns the value of --name, or "".
func getNodeName(process procfs.Proc) string {
	arguments, _ := process.CmdLine() // An exited process has no name.
	if index := slices.Index(arguments, "--name"); index >= 0 && index+1 < len(arguments) {
		return arguments[index+1]
	}
	return ""
}

// selectDirectory accepts the processes whose working directory or one of whose arguments is in directory.
// Every process of a PostgreSQL instance has the data directory as its working directory.
func selectDirectory(directory string) Selector {
	return func(process procfs.Proc) bool {
		workingDirectory, _ := process.Cwd() // An exited process has none.
		arguments, _ := process.CmdLine()
		return slices.ContainsFunc(append(arguments, workingDirectory), func(path string) bool {
			return strings.HasPrefix(path+"/", directory+"/")
		})
	}
}

// selectTitle accepts the processes of selector whose first argument contains text.
func selectTitle(selector Selector, text string) Selector {
	return func(process procfs.Proc) bool {
		arguments, _ := process.CmdLine() // An exited process has no title.
		return len(arguments) > 0 && strings.Contains(arguments[0], text) && selector(process)
	}
}

// SelectAny accepts the processes that one of selectors accepts.
func SelectAny(selectors ...Selector) Selector {
	return func(process procfs.Proc) bool {
		return slices.ContainsFunc(selectors, func(selector Selector) bool { return selector(process) })
	}
}

// ListProcesses returns the processes of the sandbox that selector accepts.
func ListProcesses(selector Selector) (procfs.Procs, error) {
	if _, err := getSandboxDirectory(); err != nil {
		return nil, err
	}
	processes, err := procfs.AllProcs()
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool { return process.PID == os.Getpid() || !selector(process) }), err
}

// stopProcesses returns when every process of selector is stopped, including those that started meanwhile.
func stopProcesses(selector Selector) (procfs.Procs, error) {
	const maxAttemptCount = 5000
	for range maxAttemptCount {
		processes, err := ListProcesses(selector)
		if err != nil {
			return nil, err
		}
		if len(processes) == 0 {
			return nil, ErrNoTarget
		}
		running := slices.DeleteFunc(slices.Clone(processes), func(process procfs.Proc) bool {
			stat, err := process.Stat()
			// A parent in state D waits for its stopped child to exec, and has SIGSTOP pending.
			return err != nil || stat.State == "T" || stat.State == "Z" || stat.State == "D" && syscall.Kill(process.PID, syscall.SIGSTOP) == nil
		})
		if len(running) == 0 {
			return processes, nil
		}
		signalProcesses(running, syscall.SIGSTOP)
		time.Sleep(time.Millisecond)
	}
	return nil, fmt.Errorf("a process still runs after %d SIGSTOPs", maxAttemptCount)
}

func signalProcesses(processes procfs.Procs, signal syscall.Signal) {
	for _, process := range processes {
		_ = syscall.Kill(process.PID, signal) // The process may have exited.
	}
}

// Pause sends SIGSTOP to the processes of selector. The Heal is idempotent.
func Pause(selector Selector) (Heal, error) {
	processes, err := stopProcesses(selector)
	return sync.OnceValue(func() error {
		signalProcesses(processes, syscall.SIGCONT)
		return nil
	}), err
}

// Kill sends SIGKILL to the processes of selector. It stops them first, so that none reacts to the exit of another.
func Kill(selector Selector) (Heal, error) {
	processes, err := stopProcesses(selector)
	signalProcesses(processes, syscall.SIGKILL)
	return healNothing, err
}
