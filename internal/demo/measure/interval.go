package measure

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
)

// Interval has the requests and the resource usage of a period of time.
type Interval struct {
	Seconds    float64         `json:"seconds"`
	Latency    checker.Latency `json:"latency"`
	ErrorCount int             `json:"error_count"`
	// Machines is indexed by name.
	Machines map[string]MachineRates `json:"machines"`
	// Roles has the sum of the CPU time and the maximum of the other fields, over all machines.
	Roles map[string]RoleUsage `json:"roles"`
}

// MachineRates has the means per second of one machine.
type MachineRates struct {
	BusyCores     float64 `json:"busy_cores"`
	StolenCores   float64 `json:"stolen_cores"`
	WrittenBytes  float64 `json:"written_bytes"`
	ReadBytes     float64 `json:"read_bytes"`
	SentBytes     float64 `json:"sent_bytes"`
	ReceivedBytes float64 `json:"received_bytes"`
	// CoreCount, TCPConnectionCount and FreeDiskBytes are the values at the end of the interval.
	CoreCount          int                 `json:"core_count"`
	TCPConnectionCount int                 `json:"tcp_connection_count"`
	FreeDiskBytes      float64             `json:"free_disk_bytes"`
	Echo               checker.Percentiles `json:"echo"`
}

// summarizeSamples takes the usage as the difference of the first and the last sample.
func summarizeSamples(duration time.Duration, samples []Sample) Interval {
	interval := Interval{Seconds: duration.Seconds(), Machines: map[string]MachineRates{}, Roles: map[string]RoleUsage{}}
	latencies := NewLatencies()
	for _, sample := range samples {
		latencies.AddLatencies(sample.Latencies)
	}
	interval.Latency, interval.ErrorCount = latencies.ComputePercentiles(), latencies.ErrorCount
	for name := range samples[len(samples)-1].Usages {
		var usages []*Usage
		echoes := Histogram{}
		for _, sample := range samples {
			if echoes.addHistogram(sample.Echoes[name]); sample.Usages[name] != nil {
				usages = append(usages, sample.Usages[name])
			}
		}
		interval.addMachine(name, slices.Compact(usages), echoes)
	}
	return interval
}

// addMachine adds the consecutive usages of one machine. A counter that a restart has reset counts as unchanged.
func (i *Interval) addMachine(name string, usages []*Usage, echoes Histogram) {
	first, last := usages[0], usages[len(usages)-1]
	computeRate := func(start, end float64) float64 {
		return max(end-start, 0) / time.Duration(max(last.Time-first.Time, 1)).Seconds()
	}
	i.Machines[name] = MachineRates{
		BusyCores: computeRate(first.BusySeconds, last.BusySeconds), StolenCores: computeRate(first.StealSeconds, last.StealSeconds),
		WrittenBytes: computeRate(first.WrittenBytes, last.WrittenBytes), ReadBytes: computeRate(first.ReadBytes, last.ReadBytes),
		SentBytes: computeRate(first.SentBytes, last.SentBytes), ReceivedBytes: computeRate(first.ReceivedBytes, last.ReceivedBytes),
		CoreCount: last.CoreCount, TCPConnectionCount: last.TCPConnectionCount, FreeDiskBytes: last.FreeDiskBytes,
		Echo: echoes.computePercentiles(),
	}
	for roleName, lastRole := range last.Roles {
		role := i.Roles[roleName]
		role.CPUSeconds += computeRate(first.Roles[roleName].CPUSeconds, lastRole.CPUSeconds) * i.Seconds
		for _, usage := range usages {
			role.PeakMemoryBytes = max(role.PeakMemoryBytes, usage.Roles[roleName].PeakMemoryBytes)
			role.OpenFileCount = max(role.OpenFileCount, usage.Roles[roleName].OpenFileCount)
		}
		i.Roles[roleName] = role
	}
}

// SumMachines returns the sums of MachineRates.BusyCores and MachineRates.WrittenBytes.
func (i *Interval) SumMachines() (busyCores, writtenBytes float64) {
	for _, rates := range i.Machines {
		busyCores, writtenBytes = busyCores+rates.BusyCores, writtenBytes+rates.WrittenBytes
	}
	return busyCores, writtenBytes
}
