package postgres

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/process"
)

const (
	pidFileName = "postmaster.pid"
	// The indexes of lines in postmaster.pid.
	pidLine           = 0
	listenAddressLine = 5
	statusLine        = 7

	pollInterval = 5 * time.Millisecond
	logTailSize  = 1000
)

// StartMarkerArgument changes nothing on a server with data checksums, but a primary records it in its control file.
// postgres --single and pg_resetwal, which leave postmaster.opts unchanged, reset it there.
const StartMarkerArgument = "--wal_log_hints=on"

// inheritedDirectoryPath is where a postmaster that Start has started finds Instance.Directory.
const inheritedDirectoryPath = "/proc/self/fd/3"

// formatClusterName returns the cluster_name, which PostgreSQL shows in the title of every child process.
func (i *Instance) formatClusterName() string {
	digest := sha256.Sum256([]byte(i.Directory))
	return fmt.Sprintf("%.30s-%x", filepath.Base(i.Directory), digest[:8])
}

// BuildProcessFilter returns a function that accepts the command lines of the postmaster and its children.
func (i *Instance) BuildProcessFilter() func(commandLine string) bool {
	titlePrefix, argument := "postgres: "+i.formatClusterName()+": ", "\x00--cluster_name="+i.formatClusterName()+"\x00"
	return func(commandLine string) bool {
		return strings.HasPrefix(commandLine, titlePrefix) || strings.Contains(commandLine, argument)
	}
}

// Start starts the postmaster with additional arguments. It outlives this process. No process of the instance may be running.
func (i *Instance) Start(arguments ...string) (*process.Process, error) {
	command, err := i.CreateCommand(context.Background(), "postgres")
	if err != nil {
		return nil, err
	}
	if command.directoryFile == nil {
		if command.directoryFile, err = os.Open(i.Directory); err != nil {
			return nil, err
		}
		passFile(command.Cmd, command.directoryFile)
	}
	defer command.closeDirectory()
	logFile, err := os.OpenFile(filepath.Join(i.Directory, LogFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Args = append(command.Args, "-D", filepath.Join(command.Directory, DataDirectoryName), "--cluster_name="+i.formatClusterName(),
		StartMarkerArgument)
	command.Args = append(command.Args, arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr.Pdeathsig = logFile, logFile, 0
	return process.Start(command.Cmd)
}

// getPasswordFilePath returns a path that leads nowhere on a copy of the host whose server is started by hand.
// Such a copy could otherwise acknowledge commits under the standby's name.
func (i *Instance) getPasswordFilePath() string {
	if pid := i.FindPostmasterPID(); pid != 0 && !strings.Contains(process.ReadCommandLine(pid), StartMarkerArgument) {
		return "../" + passwordFileName // A release before 0.3 has started it without that descriptor.
	}
	return filepath.Join(inheritedDirectoryPath, passwordFileName)
}

// FindPostmasterPID returns the pid of the running postmaster, or 0.
func (i *Instance) FindPostmasterPID() int {
	pid, err := strconv.Atoi(i.readPIDFileLine(pidLine))
	if err != nil || !i.BuildProcessFilter()(process.ReadCommandLine(pid)) {
		return 0
	}
	return pid
}

// FindPostmaster returns the running postmaster, or nil.
func (i *Instance) FindPostmaster() *process.Process {
	return process.Adopt(i.FindPostmasterPID(), i.BuildProcessFilter())
}

// IsLockedBy reports whether the data directory is still the one that postmaster started in.
func (i *Instance) IsLockedBy(postmaster *process.Process) bool {
	return i.readPIDFileLine(pidLine) == strconv.Itoa(postmaster.PID)
}

// IsStopping reports whether the postmaster has begun a shutdown.
func (i *Instance) IsStopping() bool { return i.readPIDFileLine(statusLine) == "stopping" }

// ListensOnOtherHost reports whether the postmaster has started with another host than that of Address.
func (i *Instance) ListensOnOtherHost() bool {
	expectedHost, _ := splitAddress(i.Address)
	host := i.readPIDFileLine(listenAddressLine)
	return host != "" && host != expectedHost
}

func (i *Instance) readPIDFileLine(index int) string {
	content, _ := os.ReadFile(i.GetDataPath(pidFileName)) // A missing file has no lines.
	if lines := strings.Split(string(content), "\n"); index < len(lines) {
		return strings.TrimSpace(lines[index])
	}
	return ""
}

// IsReady reports whether postmaster accepts connections.
func (i *Instance) IsReady(postmaster *process.Process) bool {
	return i.readPIDFileLine(statusLine) == "ready" && i.IsLockedBy(postmaster)
}

// WaitUntilReady returns when postmaster accepts connections. If it exits, the error has the end of its log.
func (i *Instance) WaitUntilReady(ctx context.Context, postmaster *process.Process) error {
	for !i.IsReady(postmaster) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-postmaster.Exited:
			return fmt.Errorf("PostgreSQL in %s exited during startup: %s", i.Directory, ReadLogTail(filepath.Join(i.Directory, LogFileName)))
		case <-time.After(2 * pollInterval):
		}
	}
	return nil
}

// ReadLogTail returns the last lines of the file at path, for an error message.
func ReadLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailSize, io.SeekEnd) // It fails on a shorter file, which is then read whole.
	tail, _ := io.ReadAll(file)                       // A partial tail is still useful.
	if _, wholeLines, hasLineBreak := bytes.Cut(tail, []byte("\n")); seekErr == nil && hasLineBreak && len(wholeLines) > 0 {
		tail = wholeLines
	}
	return string(bytes.TrimSpace(tail))
}

// Stop requests a fast shutdown, and returns when it is complete. When ctx ends, it calls Kill.
func (i *Instance) Stop(ctx context.Context) error {
	postmaster := i.FindPostmaster()
	if postmaster == nil {
		return i.Kill()
	}
	postmaster.Signal(syscall.SIGINT)
	select {
	case <-postmaster.Exited:
		if i.readPIDFileLine(pidLine) == "" {
			return nil
		}
	case <-ctx.Done():
	}
	return i.Kill()
}

// Kill returns when no process of the instance is left, and releases its shared
// memory. Backends are killed individually: each is a session leader, and a busy
// one continues to run statements after the postmaster has died.
func (i *Instance) Kill() error {
	creatorPIDs := map[string]bool{i.readPIDFileLine(pidLine): true}
	for {
		pids, err := process.SignalAll(i.BuildProcessFilter(), syscall.SIGKILL)
		if err != nil {
			return fmt.Errorf("kill PostgreSQL in %s: %w", i.Directory, err)
		}
		if len(pids) == 0 {
			break
		}
		for _, pid := range pids {
			creatorPIDs[strconv.Itoa(pid)] = true
		}
		time.Sleep(pollInterval)
	}
	removeSharedMemory(creatorPIDs)
	// PostgreSQL refuses to start if the pid in this file is a zombie or has been reused.
	if err := os.Remove(i.GetDataPath(pidFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeSharedMemory removes the System V segment that a killed postmaster leaves. It
// ignores errors: the segment has 56 bytes, and the next start of the instance reuses it.
func removeSharedMemory(creatorPIDs map[string]bool) {
	const idField, sizeField, creatorField = 1, 3, 4
	table, _ := os.ReadFile("/proc/sysvipc/shm")
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) <= creatorField || !creatorPIDs[fields[creatorField]] || fields[sizeField] != "56" {
			continue
		}
		// The pid may have been reused by the postmaster of another instance.
		if creatorPID, _ := strconv.Atoi(fields[creatorField]); process.ReadCommandLine(creatorPID) == "" {
			id, _ := strconv.Atoi(fields[idField])
			_, _ = unix.SysvShmCtl(id, unix.IPC_RMID, nil)
		}
	}
}
