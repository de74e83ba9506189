// Command watchdog runs a command that prints `go test -json` events, and relays them. If no test starts or ends for a while,
// it makes every Go process below it print its goroutines, kills all of its descendants, and exits with status 124.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	hangExitStatus = 124
	// dumpDuration is the time in which the processes print their goroutines.
	dumpDuration = 2 * time.Second
)

var errHang = errors.New("no test has started or ended")

// relayEvents copies input to output, and calls onProgress for each event that is not a line of a test's log.
func relayEvents(output io.Writer, input io.Reader, onProgress func()) error {
	reader := bufio.NewReader(input)
	for {
		line, readErr := reader.ReadBytes('\n')
		if _, err := output.Write(line); err != nil {
			return err
		}
		var event struct{ Action string }
		if json.Unmarshal(line, &event) == nil && event.Action != "output" {
			onProgress()
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

// listProcessTree returns rootPID and its descendants. A handle never signals a later process with the same ID.
func listProcessTree(rootPID int) (processes []*os.Process) {
	allProcesses, _ := procfs.AllProcs() // After a failure only the root is signaled.
	childPIDs := map[int][]int{}
	for _, process := range allProcesses {
		if stat, err := process.Stat(); err == nil {
			childPIDs[stat.PPID] = append(childPIDs[stat.PPID], stat.PID)
		}
	}
	for pids := []int{rootPID}; len(pids) > 0; pids = append(pids[1:], childPIDs[pids[0]]...) {
		process, _ := os.FindProcess(pids[0]) // It always succeeds on Unix.
		processes = append(processes, process)
	}
	return processes
}

// endProcessTree relies on SIGQUIT, at which a Go program prints its goroutines and PostgreSQL stops. `go test` itself ignores it.
func endProcessTree(rootPID int) {
	processes := listProcessTree(rootPID)
	for _, process := range processes {
		_ = process.Signal(syscall.SIGQUIT) // The process can have exited.
	}
	time.Sleep(dumpDuration)
	for _, process := range append(processes, listProcessTree(rootPID)...) {
		_ = process.Kill()
	}
}

// runCommand returns errHang, or the result of commandLine.
func runCommand(ctx context.Context, output io.Writer, timeout time.Duration, commandLine ...string) error {
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...) //nolint:gosec // The caller names its own command.
	command.Stderr = os.Stderr
	events, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	isEnded := make(chan struct{})
	timer := time.AfterFunc(timeout, func() {
		defer close(isEnded)
		endProcessTree(command.Process.Pid)
	})
	isHung := false
	err = relayEvents(output, events, func() {
		if isHung = isHung || !timer.Stop(); !isHung {
			timer.Reset(timeout)
		}
	})
	if isHung || !timer.Stop() {
		<-isEnded
		_ = command.Wait() // It was killed.
		return fmt.Errorf("%w for %s", errHang, timeout)
	}
	return errors.Join(err, command.Wait())
}

func main() {
	timeout := flag.Duration("timeout", 5*time.Minute, "the longest time between two starts or ends of tests")
	flag.Parse()
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // The command gets Ctrl-C too, and removes its clusters.
	err := runCommand(context.Background(), os.Stdout, *timeout, flag.Args()...)
	if errors.Is(err, errHang) {
		log.Print(err)
		os.Exit(hangExitStatus)
	} else if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		os.Exit(exitError.ExitCode())
	} else if err != nil {
		log.Fatal(err)
	}
}
