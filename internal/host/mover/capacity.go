package mover

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
)

// bootIDPath has an id that all processes of one running kernel share.
const bootIDPath = "/proc/sys/kernel/random/boot_id"

const coreSampleInterval = 5 * time.Second

// readMachineID returns the same value in all processes of one running kernel.
var readMachineID = sync.OnceValues(func() (string, error) {
	bootID, err := os.ReadFile(bootIDPath)
	return string(bootID), err
})

// watchCores measures how many of the machine's cores are busy, so that a plan need not wait for a sample.
func (m *Mover) watchCores(ctx context.Context) {
	system, err := procfs.NewDefaultFS()
	for previous := (procfs.CPUStat{}); err == nil; err = timeutil.Sleep(ctx, coreSampleInterval) {
		stat, _ := system.Stat() // Without it, the cores count as idle.
		if previous.Idle > 0 && stat.CPUTotal.Idle > 0 {
			idleCoreCount := (stat.CPUTotal.Idle + stat.CPUTotal.Iowait - previous.Idle - previous.Iowait) / coreSampleInterval.Seconds()
			m.busyMillicores.Store(int64(1000 * max(1-idleCoreCount/float64(len(stat.CPU)), 0) * float64(runtime.NumCPU())))
		}
		previous = stat.CPUTotal
	}
}

func (s *moverServer) GetCapacity(context.Context, *moverpb.GetCapacityRequest) (*moverpb.HostCapacity, error) {
	machineID, err := readMachineID()
	if err != nil {
		return nil, err
	}
	var directory unix.Stat_t
	if err := unix.Stat(s.mover.DataDirectory, &directory); err != nil {
		return nil, fmt.Errorf("read directory %q: %w", s.mover.DataDirectory, err)
	}
	freeBytes, diskBytes, err := fileutil.MeasureFileSystem(s.mover.DataDirectory)
	if err != nil {
		return nil, err
	}
	if shardMap := s.mover.Shuffle.View.GetState().Map; shardMap != nil {
		freeBytes = max(0, freeBytes-shardMap.Throttle.GetDiskReserveBytes(diskBytes))
	}
	return &moverpb.HostCapacity{
		MachineId: machineID, DiskId: fmt.Sprint(machineID, directory.Dev),
		DiskBytes:     diskBytes,
		BusyCoreCount: float64(s.mover.busyMillicores.Load()) / 1000,
		CoreCount:     int32(runtime.NumCPU()), FreeDiskBytes: freeBytes, //nolint:gosec // A core count is small.
	}, nil
}
