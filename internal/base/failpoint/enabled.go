//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// Reach triggers the failpoint called name if it is armed. A test arms it by
// creating the file NAME.kill or NAME.stop in $PGREKEY_FAILPOINT_DIRECTORY. The
// one process that removes the file writes its pid to NAME.reached, then sends
// itself SIGKILL or SIGSTOP.
func Reach(name string) {
	directory := os.Getenv("PGREKEY_FAILPOINT_DIRECTORY")
	if directory == "" {
		return
	}
	prefix := filepath.Join(directory, name)
	for suffix, signal := range map[string]syscall.Signal{".kill": syscall.SIGKILL, ".stop": syscall.SIGSTOP} {
		if os.Remove(prefix+suffix) != nil {
			continue
		}
		if err := os.WriteFile(prefix+".reached", []byte(strconv.Itoa(os.Getpid())), 0o600); err != nil {
			panic(fmt.Errorf("failpoint %s: %w", name, err))
		}
		// The signal goes to this thread, so that the caller runs no further before it takes effect.
		if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), signal); err != nil {
			panic(fmt.Errorf("failpoint %s: %w", name, err))
		}
	}
}
