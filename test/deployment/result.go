package deployment

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/faults"
)

// minOutageDuration is the shortest wait of a probe that counts as an outage without an election.
const minOutageDuration = 250 * time.Millisecond

// Cause is what the cluster did about an Outage.
type Cause string

// The causes of an outage.
const (
	CauseCrash   Cause = "crash"   // An election after the primary's agent reported it dead.
	CauseSilence Cause = "silence" // Any other election.
	CauseOther   Cause = "other"   // No election: a cut, a failed router, or a partition.
)

// Outage is the time from the start of a probe that waited until its acknowledgement.
// Overlapping waits on one shard are one outage, with the duration of the longest.
type Outage struct {
	// Shard is empty for the ranges of a cut.
	Shard     string        `json:"shard"`
	Cause     Cause         `json:"cause"`
	Phase     string        `json:"phase"`
	StartTime history.Time  `json:"start_time"`
	Duration  time.Duration `json:"duration_ns"`
}

func (o *Outage) containsTime(time history.Time) bool {
	return o.StartTime <= time && time <= o.StartTime+int64(o.Duration)
}

// Latencies has the latencies of probes outside cuts and outside an outage of their own shard with an election.
type Latencies struct {
	// DuringFailover has those that began while another shard had such an outage.
	DuringFailover, Otherwise []time.Duration
}

// Result is the result of Run.
type Result struct {
	experiment.Result
	// ClockUncertainty bounds the difference between the clocks of the load machines.
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns"`
	Outages          []Outage      `json:"outages"`
	WithoutMove      Latencies     `json:"-"`
	DuringMove       Latencies     `json:"-"`
}

// MeasureProbes returns the outages and latencies of probes, which it sorts.
func MeasureProbes(probes []faults.Probe, timeline experiment.Timeline) *Result {
	slices.SortFunc(probes, func(a, b faults.Probe) int { return cmp.Compare(a.StartTime, b.StartTime) })
	result := &Result{Result: experiment.Result{Timeline: timeline}}
	result.findOutages(probes)
	failovers := slices.DeleteFunc(slices.Clone(result.Outages), func(outage Outage) bool { return outage.Cause == CauseOther })
	for _, probe := range probes {
		isFailing, isOtherFailing := false, false
		for _, outage := range failovers {
			if outage.Shard == probe.Shard {
				isFailing = isFailing || outage.containsTime(probe.StartTime) || outage.containsTime(probe.EndTime) ||
					probe.StartTime < outage.StartTime && outage.StartTime < probe.EndTime
			} else {
				isOtherFailing = isOtherFailing || outage.containsTime(probe.StartTime)
			}
		}
		latencies := &result.DuringMove
		if timeline.FindPhase(probe.StartTime) == experiment.PhaseNone {
			latencies = &result.WithoutMove
		}
		switch latency := time.Duration(probe.EndTime - probe.StartTime); {
		case isFailing || probe.Shard == "":
		case isOtherFailing:
			latencies.DuringFailover = append(latencies.DuringFailover, latency)
		default:
			latencies.Otherwise = append(latencies.Otherwise, latency)
		}
	}
	return result
}

func (r *Result) findOutages(probes []faults.Probe) {
	lastIndexes := map[string]int{}
	for _, probe := range probes {
		outage := Outage{Shard: probe.Shard, StartTime: probe.StartTime, Duration: time.Duration(probe.EndTime - probe.StartTime)}
		if outage.Cause = r.findCause(&outage); outage.Cause == CauseOther && outage.Duration < minOutageDuration {
			continue
		}
		outage.Phase = r.FindPhase(outage.StartTime)
		if index, isFound := lastIndexes[probe.Shard]; !isFound || !r.Outages[index].containsTime(outage.StartTime) {
			lastIndexes[probe.Shard] = len(r.Outages)
			r.Outages = append(r.Outages, outage)
		} else if outage.Duration > r.Outages[index].Duration {
			r.Outages[index] = outage
		}
	}
}

func (r *Result) findCause(outage *Outage) Cause {
	for _, election := range r.Elections {
		if outage.containsTime(election.Time) && election.Shard == outage.Shard {
			if election.IsCrash {
				return CauseCrash
			}
			return CauseSilence
		}
	}
	return CauseOther
}

func (r *Result) listDurations(cause Cause, isDuringMove bool) (durations []time.Duration) {
	for _, outage := range r.Outages {
		if outage.Cause == cause && (outage.Phase != experiment.PhaseNone) == isDuringMove {
			durations = append(durations, outage.Duration)
		}
	}
	return durations
}

// WriteOutages writes the distributions of the probes' waits.
func (r *Result) WriteOutages(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, faults.DistributionHeader)
	for _, isDuringMove := range []bool{false, true} {
		prefix, latencies := "No move: ", r.WithoutMove
		if isDuringMove {
			prefix, latencies = "During a move: ", r.DuringMove
		}
		faults.WriteDistribution(table, prefix+"outage after a primary's crash", r.listDurations(CauseCrash, isDuringMove), faults.CrashLimit)
		faults.WriteDistribution(table, prefix+"outage after a primary's silence", r.listDurations(CauseSilence, isDuringMove),
			faults.SilenceLimit)
		faults.WriteDistribution(table, fmt.Sprintf("%sother outages from %s", prefix, minOutageDuration),
			r.listDurations(CauseOther, isDuringMove), tempcluster.WriteWaitLimit)
		faults.WriteDistribution(table, prefix+"each on other shards in a failover", latencies.DuringFailover, faults.OtherLatencyLimit)
		faults.WriteDistribution(table, prefix+"each while no shard fails over", latencies.Otherwise, faults.OtherLatencyLimit)
	}
	return table.Flush()
}
