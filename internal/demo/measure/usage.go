package measure

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const sectorBytes = 512

// Usage has the counters of a machine since its boot, and its present gauges.
type Usage struct {
	// Time is on the machine's own clock.
	Time      history.Time
	CoreCount int
	// BusySeconds and StealSeconds are sums over the cores.
	BusySeconds, StealSeconds float64
	// The counters of disk and network are those of the busiest device, because partitions and tunnels count the same bytes again.
	WrittenBytes, ReadBytes, SentBytes, ReceivedBytes float64
	FreeDiskBytes                                     float64
	TCPConnectionCount                                int
	// Roles is indexed by agent, controller, router, postgres and benchmark.
	Roles map[string]RoleUsage
}

// RoleUsage describes the processes of one role on a machine.
type RoleUsage struct {
	// CPUSeconds and WrittenBytes are sums over the processes. The other fields are the maximum of one process.
	CPUSeconds      float64 `json:"cpu_seconds"`
	WrittenBytes    float64 `json:"-"`
	PeakMemoryBytes float64 `json:"peak_memory_bytes"`
	// OpenFileCount includes sockets. It is 0 for PostgreSQL.
	OpenFileCount int `json:"open_file_count"`
}

// ReadMachineUsage returns the usage of this whole machine, with the free space of the disk of dataDirectory.
func ReadMachineUsage(dataDirectory string) (*Usage, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	blockDevices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, statErr := system.Stat()
	interfaces, interfaceErr := system.NetDev()
	sockets, socketErr := system.NetSockstat()
	disks, diskErr := blockDevices.ProcDiskstats()
	processes, processErr := system.AllProcs()
	if err := errors.Join(statErr, interfaceErr, socketErr, diskErr, processErr); err != nil {
		return nil, err
	}
	cpu := stat.CPUTotal
	usage := &Usage{
		Time: history.GetTime(), CoreCount: len(stat.CPU), Roles: measureRoles(processes, ""),
		BusySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, StealSeconds: cpu.Steal,
	}
	delete(interfaces, "lo")
	for _, line := range interfaces {
		usage.SentBytes, usage.ReceivedBytes = max(usage.SentBytes, float64(line.TxBytes)), max(usage.ReceivedBytes, float64(line.RxBytes))
	}
	for _, disk := range disks {
		usage.WrittenBytes = max(usage.WrittenBytes, float64(disk.WriteSectors)*sectorBytes)
		usage.ReadBytes = max(usage.ReadBytes, float64(disk.ReadSectors)*sectorBytes)
	}
	for _, protocol := range sockets.Protocols {
		if protocol.Protocol == "TCP" {
			usage.TCPConnectionCount = protocol.InUse
		}
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(dataDirectory, &fileSystem) == nil { // A load machine has no data directory.
		usage.FreeDiskBytes = float64(fileSystem.Bavail) * float64(fileSystem.Bsize)
	}
	return usage, nil
}

// ReadClusterUsage returns the usage of the processes of the local cluster in dataDirectory, which may share this machine.
func ReadClusterUsage(dataDirectory string) (*Usage, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	directory, err := filepath.EvalSymlinks(dataDirectory)
	if err != nil {
		return nil, err
	}
	usage := &Usage{Time: history.GetTime(), CoreCount: runtime.GOMAXPROCS(0), Roles: measureRoles(processes, directory+"/")}
	for name, role := range usage.Roles {
		if name != "benchmark" {
			usage.BusySeconds += role.CPUSeconds
			usage.WrittenBytes += role.WrittenBytes
		}
	}
	return usage, nil
}

// measureRoles ignores errors, because a process may exit at any time.
func measureRoles(processes procfs.Procs, pathPrefix string) map[string]RoleUsage {
	roles := map[string]RoleUsage{}
	for _, process := range processes {
		stat, _ := process.Stat()
		name := findRole(process, stat.Comm, pathPrefix)
		if name == "" {
			continue
		}
		role, peakMemoryBytes := roles[name], float64(stat.ResidentMemory())
		if name == "postgres" {
			// A postmaster inherits the counters of its backends when they exit.
			stat.UTime += uint(stat.CUTime + stat.CSTime) //nolint:gosec // Not negative.
		} else {
			status, _ := process.NewStatus()
			openFileCount, _ := process.FileDescriptorsLen()
			peakMemoryBytes, role.OpenFileCount = float64(status.VmHWM), max(role.OpenFileCount, openFileCount)
		}
		counters, _ := process.IO()
		role.CPUSeconds += stat.CPUTime()
		role.WrittenBytes += float64(counters.WriteBytes)
		role.PeakMemoryBytes = max(role.PeakMemoryBytes, peakMemoryBytes)
		roles[name] = role
	}
	return roles
}

// findRole returns "" for a server whose working directory, and for a node whose command line, lacks pathPrefix.
func findRole(process procfs.Proc, programName, pathPrefix string) string {
	switch {
	case process.PID == os.Getpid():
		return "benchmark"
	case programName == "postgres":
		if directory, _ := process.Cwd(); strings.HasPrefix(directory, pathPrefix) {
			return programName
		}
	case strings.HasPrefix(programName, "pgrekey"):
		arguments, _ := process.CmdLine()
		isNode := len(arguments) > 1 && slices.Contains([]string{"agent", "controller", "router"}, arguments[1])
		if isNode && strings.Contains(strings.Join(arguments, " "), pathPrefix) {
			return arguments[1]
		}
	}
	return ""
}
