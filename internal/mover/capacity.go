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
	var directory unix.Stat_t
	if err := unix.Stat(s.mover.DataDirectory, &directory); err != nil {
		return nil, fmt.Errorf("read directory %q: %w", s.mover.DataDirectory, err)
	}
	freeBytes, diskBytes, err := s.mover.measureDisk()
	if err != nil {
		return nil, err
	}
	if shardMap := s.mover.Shuffle.View.GetState().Map; shardMap != nil {
		freeBytes = max(0, freeBytes-shardMap.Throttle.GetDiskReserveBytes(diskBytes))
	}
	return &moverpb.HostCapacity{
		MachineId: string(bootID), DiskId: fmt.Sprint(string(bootID), directory.Dev),
		CoreCount: int32(runtime.NumCPU()), FreeDiskBytes: freeBytes, //nolint:gosec // A core count is small.
	}, nil
}
