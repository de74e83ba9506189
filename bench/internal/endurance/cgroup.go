package endurance

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/test/faults"
)

// Each replica of the hot source has its own cgroups. They are children of those of this process, whose limits therefore still apply.
// The path of one is a prefix followed by the index of the replica.
const (
	cgroupVariable = "PGREKEY_ENDURANCE_CGROUPS"
	// minMemoryBytes leaves room for the backends of shardConnectionCount connections of each router, at 3.3 MB each.
	shardConnectionCount = 20
	minMemoryBytes       = 500e6
	// A short period bounds the stall of a server that has used its quota.
	cpuPeriodMicroseconds = 10_000
	limitInterval         = 2 * time.Second
)

// cgroupSetting is the content of one file.
type cgroupSetting struct{ name, value string }

// createCgroups returns the prefixes. It reports each limit that this machine does not allow, and omits it.
func (o *options) createCgroups() (prefixes []string) {
	if o.sourceCores == 0 {
		return nil
	}
	addLimit := func(controller, description string, version1, version2 []cgroupSetting) {
		prefix, err := createLimitedCgroups(controller, version1, version2)
		if prefix != "" && !slices.Contains(prefixes, prefix) {
			prefixes = append(prefixes, prefix)
		}
		if err != nil {
			description = fmt.Sprintf("NO %s limit: %v", controller, err)
		}
		reportProgress("each replica of the hot source has %s", description)
	}
	quota, period := fmt.Sprint(int(o.sourceCores*cpuPeriodMicroseconds)), fmt.Sprint(cpuPeriodMicroseconds)
	// The weight reserves the quota, because the cgroup stands for a machine whose cores the new shards do not use.
	addLimit("cpu", fmt.Sprintf("%g cores", o.sourceCores),
		[]cgroupSetting{{"cpu.cfs_period_us", period}, {"cpu.cfs_quota_us", quota}, {"cpu.shares", "102400"}},
		[]cgroupSetting{{"cpu.max", quota + " " + period}, {"cpu.weight", "10000"}})
	var disk unix.Statfs_t
	memoryBytes := int64(o.computeHotShardBytes() / 2)
	if memoryBytes < minMemoryBytes || unix.Statfs(o.workDirectory, &disk) != nil || disk.Type == unix.TMPFS_MAGIC {
		reportProgress("the hot source has NO memory limit: that needs a disk, and a source of %.0f MB", 2*minMemoryBytes/1e6)
		return prefixes
	}
	addLimit("memory", fmt.Sprintf("%d MB of memory", memoryBytes/1e6),
		[]cgroupSetting{{"memory.limit_in_bytes", fmt.Sprint(memoryBytes)}}, []cgroupSetting{{"memory.max", fmt.Sprint(memoryBytes)}})
	return prefixes
}

func createLimitedCgroups(controller string, version1, version2 []cgroupSetting) (prefix string, err error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	cgroups, err := self.Cgroups()
	settings := version1
	index := slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return slices.Contains(cgroup.Controllers, controller) })
	if index < 0 {
		settings, index = version2, slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return cgroup.HierarchyID == 0 })
	}
	if index < 0 {
		return "", errors.Join(errors.New("this process is in no cgroup"), err)
	}
	prefix = filepath.Join("/sys/fs/cgroup", strings.Join(cgroups[index].Controllers, ","), cgroups[index].Path,
		fmt.Sprintf("pgrekey-endurance-%d-", os.Getpid()))
	for replicaIndex := 0; replicaIndex < replicaCount && err == nil; replicaIndex++ {
		err = os.MkdirAll(prefix+strconv.Itoa(replicaIndex), 0o700)
		for _, setting := range settings {
			err = errors.Join(err, writeCgroupFile(prefix, replicaIndex, setting))
		}
	}
	return prefix, err
}

func writeCgroupFile(prefix string, replicaIndex int, setting cgroupSetting) error {
	file, err := os.OpenFile(filepath.Join(prefix+strconv.Itoa(replicaIndex), setting.name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(setting.value)
	return errors.Join(err, file.Close())
}

func removeCgroups(prefixes []string) (err error) {
	for _, prefix := range prefixes {
		for replicaIndex := range replicaCount {
			if _, statErr := os.Stat(prefix + strconv.Itoa(replicaIndex)); statErr == nil {
				err = errors.Join(err, os.Remove(prefix+strconv.Itoa(replicaIndex)))
			}
		}
	}
	return err
}

func exportCgroups(prefixes []string) error {
	return errors.Join(os.Setenv(cgroupVariable, strings.Join(prefixes, "\n")),
		os.Setenv("PGREKEY_SHARD_CONNECTIONS", strconv.Itoa(shardConnectionCount)))
}

// limitHotSource keeps the processes of each replica of the hot source in its cgroups, until ctx ends.
func (b *benchmark) limitHotSource(ctx context.Context) {
	if os.Getenv(cgroupVariable) == "" {
		return
	}
	instances := b.cluster.ListInstances(b.hotShard)
	b.moveToCgroups(instances)
	unix.Sync()
	for _, instance := range instances {
		evictFiles(b.cluster.GetReplicaDirectory(instance))
	}
	go func() {
		for reportedCount := 0; timeutil.Sleep(ctx, limitInterval) == nil; {
			b.moveToCgroups(instances)
			if killCount := countOutOfMemoryKills(); killCount > reportedCount {
				reportedCount = killCount
				reportProgress("WARNING: the memory limit has killed %d processes of the hot source", killCount)
			}
		}
	}()
}

func countOutOfMemoryKills() (killCount int) {
	for prefix := range strings.SplitSeq(os.Getenv(cgroupVariable), "\n") {
		for replicaIndex := range replicaCount {
			for _, name := range []string{"memory.oom_control", "memory.events"} {
				content, _ := os.ReadFile(filepath.Join(prefix+strconv.Itoa(replicaIndex), name)) // A cgroup has at most one of the files.
				_, text, _ := strings.Cut(string(content), "oom_kill ")
				var count int
				_, _ = fmt.Sscan(text, &count)
				killCount += count
			}
		}
	}
	return killCount
}

// moveToCgroups ignores errors, because a process may exit at any time.
func (b *benchmark) moveToCgroups(instances []faults.Instance) {
	for replicaIndex, instance := range instances {
		processes, _ := faults.ListProcesses(b.cluster.SelectInstance(instance))
		for prefix := range strings.SplitSeq(os.Getenv(cgroupVariable), "\n") {
			members, _ := os.ReadFile(filepath.Join(prefix+strconv.Itoa(replicaIndex), "cgroup.procs"))
			for _, process := range processes {
				if pid := strconv.Itoa(process.PID); !slices.Contains(strings.Fields(string(members)), pid) {
					_ = writeCgroupFile(prefix, replicaIndex, cgroupSetting{"cgroup.procs", pid})
				}
			}
		}
	}
}

// evictFiles removes the files below directory from the page cache, where they are charged to the cgroup that wrote them.
func evictFiles(directory string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil { //nolint:gosec // The benchmark created the directory.
			_ = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
		return nil
	})
}
