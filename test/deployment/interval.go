package deployment

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
)

const (
	bytesPerMB = 1e6
	bytesPerGB = 1e9
)

// Interval has the requests and the resource usage of a period of time.
type Interval struct {
	Seconds    float64         `json:"seconds"`
	Latency    checker.Latency `json:"latency"`
	ErrorCount int             `json:"error_count"`
	// Machines is indexed by host, controller and load.
	Machines map[string]*MachineUsage `json:"machines"`
	// Roles has the sum of the CPU time and the maximum of the other fields, over all machines.
	Roles map[string]worker.RoleUsage `json:"roles"`
}

// Rate is a rate per second over the machines of one kind.
type Rate struct {
	Sum float64 `json:"sum"`
	Max float64 `json:"max"`
}

func (r *Rate) addMachine(rate float64) { r.Sum, r.Max = r.Sum+rate, max(r.Max, rate) }

// MachineUsage summarizes the machines of one kind.
type MachineUsage struct {
	MachineCount  int  `json:"machine_count"`
	CoreCount     int  `json:"core_count"`
	BusyCores     Rate `json:"busy_cores"`
	StolenCores   Rate `json:"stolen_cores"`
	WrittenBytes  Rate `json:"written_bytes"`
	ReadBytes     Rate `json:"read_bytes"`
	SentBytes     Rate `json:"sent_bytes"`
	ReceivedBytes Rate `json:"received_bytes"`
	// TCPConnectionCount is the sum at the end of the interval.
	TCPConnectionCount int     `json:"tcp_connection_count"`
	MinFreeDiskBytes   float64 `json:"min_free_disk_bytes"`
}

// summarizeSamples takes the usage as the difference of the first and the last sample. kinds is machines.kinds.
func summarizeSamples(duration time.Duration, samples []sample, kinds map[string]string) Interval {
	interval := Interval{Seconds: duration.Seconds(), Machines: map[string]*MachineUsage{}, Roles: map[string]worker.RoleUsage{}}
	latencies := worker.NewLatencies()
	for _, sample := range samples {
		latencies.AddLatencies(sample.latencies)
	}
	interval.Latency, interval.ErrorCount = latencies.ComputePercentiles(), latencies.ErrorCount
	for address, kind := range kinds {
		var usages []*worker.Usage
		for _, sample := range samples {
			if usage := sample.usages[address]; usage != nil {
				usages = append(usages, usage)
			}
		}
		if usages = slices.Compact(usages); len(usages) > 1 {
			interval.addMachine(kind, usages)
		}
	}
	return interval
}

// addMachine adds the consecutive usages of one machine. A counter that a restart has reset counts as unchanged.
func (i *Interval) addMachine(kind string, usages []*worker.Usage) {
	first, last := usages[0], usages[len(usages)-1]
	computeRate := func(start, end float64) float64 {
		return max(end-start, 0) / time.Duration(last.Time-first.Time).Seconds()
	}
	if i.Machines[kind] == nil {
		i.Machines[kind] = &MachineUsage{MinFreeDiskBytes: last.FreeDiskBytes}
	}
	total := i.Machines[kind]
	total.MachineCount++
	total.CoreCount += last.CoreCount
	total.TCPConnectionCount += last.TCPConnectionCount
	total.BusyCores.addMachine(computeRate(first.BusySeconds, last.BusySeconds))
	total.StolenCores.addMachine(computeRate(first.StealSeconds, last.StealSeconds))
	total.WrittenBytes.addMachine(computeRate(first.WrittenBytes, last.WrittenBytes))
	total.ReadBytes.addMachine(computeRate(first.ReadBytes, last.ReadBytes))
	total.SentBytes.addMachine(computeRate(first.SentBytes, last.SentBytes))
	total.ReceivedBytes.addMachine(computeRate(first.ReceivedBytes, last.ReceivedBytes))
	for name, lastRole := range last.Roles {
		role := i.Roles[name]
		role.CPUSeconds += computeRate(first.Roles[name].CPUSeconds, lastRole.CPUSeconds) * i.Seconds
		for _, usage := range usages {
			role.PeakMemoryBytes = max(role.PeakMemoryBytes, usage.Roles[name].PeakMemoryBytes)
			role.OpenFileCount = max(role.OpenFileCount, usage.Roles[name].OpenFileCount)
		}
		i.Roles[name] = role
	}
	for _, usage := range usages {
		total.MinFreeDiskBytes = min(total.MinFreeDiskBytes, usage.FreeDiskBytes)
	}
}

// sumRate returns the sum of a rate over all machines.
func (i Interval) sumRate(getRate func(*MachineUsage) Rate) (sum float64) {
	for _, usage := range i.Machines {
		sum += getRate(usage).Sum
	}
	return sum
}

func formatLatency(latency checker.Latency) string {
	return fmt.Sprintf("reads %.1f/%.1f/%.0f, writes %.1f/%.1f/%.0f, all %.1f",
		latency.Reads.P50, latency.Reads.P99, latency.Reads.Max, latency.Writes.P50, latency.Writes.P99, latency.Writes.Max, latency.All.P99)
}

func (i Interval) formatRequests() string {
	return fmt.Sprintf("%.0f requests/s, %d errors, %s", float64(i.Latency.All.Count)/i.Seconds, i.ErrorCount, formatLatency(i.Latency))
}

// formatLine returns the requests, and the mean and the maximum usage of the hosts.
func (i Interval) formatLine() string {
	if i.Machines[machineHost] == nil {
		return i.formatRequests()
	}
	return i.formatRequests() + "; hosts " + i.Machines[machineHost].formatRates()
}

func (u *MachineUsage) formatRates() string {
	format := func(rate Rate, unit float64, precision int) string {
		return fmt.Sprintf("%.*f/%.*f", precision, rate.Sum/float64(u.MachineCount)/unit, precision, rate.Max/unit)
	}
	return fmt.Sprintf("busy %s, steal %s cores, disk write %s, read %s, sent %s MB/s, %.1f GB free",
		format(u.BusyCores, 1, 1), format(u.StolenCores, 1, 1), format(u.WrittenBytes, bytesPerMB, 0), format(u.ReadBytes, bytesPerMB, 0),
		format(u.SentBytes, bytesPerMB, 1), u.MinFreeDiskBytes/bytesPerGB)
}

func (i Interval) formatRoles() string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(i.Roles)) {
		role := i.Roles[name]
		entries = append(entries, fmt.Sprintf("%s %.0f/%.0f/%d", name, role.CPUSeconds, role.PeakMemoryBytes/bytesPerMB, role.OpenFileCount))
	}
	return strings.Join(entries, ", ")
}
