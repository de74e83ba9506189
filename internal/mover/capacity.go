package mover

import (
	"context"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
)

// bootIDPath has an id that all processes of one running kernel share.
const bootIDPath = "/proc/sys/kernel/random/boot_id"

func (s *moverServer) GetCapacity(context.Context, *moverpb.GetCapacityRequest) (*moverpb.HostCapacity, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	var fileSystem unix.Statfs_t
	var directory unix.Stat_t
	if err = unix.Statfs(s.mover.DataDirectory, &fileSystem); err == nil {
		err = unix.Stat(s.mover.DataDirectory, &directory)
	}
	if err != nil {
		return nil, fmt.Errorf("read the file system of %q: %w", s.mover.DataDirectory, err)
	}
	return &moverpb.HostCapacity{
		MachineId: string(bootID), DiskId: fmt.Sprint(string(bootID), directory.Dev),
		CoreCount: int32(runtime.NumCPU()), FreeDiskBytes: int64(fileSystem.Bavail) * fileSystem.Bsize, //nolint:gosec // Both are far below the limits.
	}, nil
}
