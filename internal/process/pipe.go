package process

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// HoldPipes opens the write end of each unnamed pipe that the process can write to. Their
// readers then see no end of file when it exits, until release is called. release is never nil.
func (p *Process) HoldPipes() (release func(), err error) {
	var descriptors []int
	release = func() {
		for _, descriptor := range descriptors {
			_ = syscall.Close(descriptor) // Nothing was written.
		}
		descriptors = nil
	}
	directory := fmt.Sprintf("/proc/%d/fd", p.PID)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return release, err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		// The link's permissions are the descriptor's access mode. An error usually means that it was closed.
		target, _ := os.Readlink(path)
		if link, err := os.Lstat(path); err != nil || link.Mode()&syscall.S_IWUSR == 0 || !strings.HasPrefix(target, "pipe:") {
			continue
		}
		descriptor, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		if err != nil {
			return release, &fs.PathError{Op: "open", Path: path, Err: err}
		}
		descriptors = append(descriptors, descriptor)
	}
	if len(descriptors) == 0 {
		return release, fmt.Errorf("%s has no readable link to a pipe; a root user needs CAP_SYS_PTRACE", directory)
	}
	return release, nil
}
