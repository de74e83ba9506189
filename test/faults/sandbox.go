// Package faults injects faults into a local cluster under load, and checks the cluster's promises.
//
// Each cluster runs in a sandbox: a child process with its own PID, network, mount and
// IPC namespaces. A fault can therefore reach no other process, packet or file system,
// and the kernel removes the cluster and its faults when the sandbox exits in any way.
package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
)

// sandboxVariable has the sandbox's own directory. It is set only inside a sandbox.
const sandboxVariable = "PGREKEY_FAULT_SANDBOX"

// initScript is PID 1 of a sandbox. The shell does not exec its arguments, because it must reap orphans.
const initScript = `mount -t proc proc /proc && ip link set lo up && "$@"; exit $?`

// IsInSandbox reports whether RunSandbox started this process.
func IsInSandbox() bool { return os.Getenv(sandboxVariable) != "" }

// CheckSandboxSupport returns the reason that this process cannot create a sandbox, or nil.
func CheckSandboxSupport(ctx context.Context) error {
	for _, program := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("fault injection needs the packages iproute2 and nftables: %w", err)
		}
	}
	var output bytes.Buffer
	err := RunSandbox(ctx, &output, &output, "sh", "-c",
		`nft list ruleset && test -c /dev/net/tun && mount -t cgroup -o net_cls net_cls "$`+sandboxVariable+`"`)
	if err != nil {
		return fmt.Errorf("fault injection needs root, and a kernel with namespaces, nftables, TUN and the net_cls cgroup: %w: %s",
			err, bytes.TrimSpace(output.Bytes()))
	}
	return nil
}

// RunSandbox runs the program and arguments of commandLine in a new sandbox. When it returns, nothing of the sandbox is left.
func RunSandbox(ctx context.Context, standardOutput, standardError io.Writer, commandLine ...string) (err error) {
	directory, err := os.MkdirTemp("", "pgrekey-sandbox-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := os.Chmod(directory, 0o711); err != nil { //nolint:gosec // PostgreSQL runs as another user, which must traverse it.
		return err
	}
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", initScript, "sandbox"}, commandLine...)...)
	command.Env = append(os.Environ(), sandboxVariable+"="+directory)
	command.Stdout, command.Stderr = standardOutput, standardError
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET | syscall.CLONE_NEWIPC, Unshareflags: syscall.CLONE_NEWNS,
		Pdeathsig: syscall.SIGKILL,
	}
	// Pdeathsig is sent when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return command.Run()
}

// getSandboxDirectory fails outside a sandbox, where a fault could affect the machine.
func getSandboxDirectory() (string, error) {
	if !IsInSandbox() || os.Getppid() != 1 {
		return "", errors.New("faults are injected only by a program that RunSandbox started")
	}
	return os.Getenv(sandboxVariable), nil
}

// runProgram runs commandLine with input as its standard input. The error includes its output.
func runProgram(input string, commandLine ...string) error {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("`%s` failed: %w: %s", strings.Join(commandLine, " "), err, bytes.TrimSpace(output))
	}
	return nil
}
