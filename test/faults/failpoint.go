package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// FailpointTag is the build tag of the binary that a Cluster runs.
const FailpointTag = "failpoints"

const failpointVariable = "PGREKEY_FAILPOINT_DIRECTORY"

// CutFailpoints has the steps of a cut, in order. The leading controller reaches them.
var CutFailpoints = []string{
	"cut-pending", "cut-frozen", "cut-drained", "cut-partly-closed", "cut-closed", "cut-decided", "cut-partly-applied", "cut-applied",
}

// Action is what a process does to itself at a failpoint.
type Action string

// The actions.
const (
	ActionKill Action = "kill"
	ActionStop Action = "stop"
)

// Failpoint is armed for the first process that reaches it.
type Failpoint struct{ armedPath, reachedPath string }

// ArmFailpoint arms the failpoint called name.
func (c *Cluster) ArmFailpoint(name string, action Action) (*Failpoint, error) {
	prefix := filepath.Join(c.failpointDirectory, name)
	failpoint := &Failpoint{armedPath: prefix + "." + string(action), reachedPath: prefix + ".reached"}
	return failpoint, errors.Join(os.RemoveAll(failpoint.reachedPath), os.WriteFile(failpoint.armedPath, nil, 0o600))
}

// WaitUntilReached returns when a process has reached the failpoint. The Heal continues that process if it is stopped.
func (f *Failpoint) WaitUntilReached(ctx context.Context) (Heal, error) {
	for {
		content, _ := os.ReadFile(f.reachedPath) // The file is missing or empty until then.
		if pid, err := strconv.Atoi(string(content)); err == nil {
			return func() error {
				_ = syscall.Kill(pid, syscall.SIGCONT) // A killed process is gone.
				return nil
			}, nil
		}
		if err := timeutil.Sleep(ctx, time.Millisecond); err != nil {
			return nil, fmt.Errorf("no process reached the failpoint %s: %w", filepath.Base(f.armedPath), err)
		}
	}
}
