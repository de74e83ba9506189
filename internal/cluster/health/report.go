package health

import (
	"context"
	"errors"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// RenewalInterval is how often an unchanged observation is stored again. After maxObservationAge it is not reported.
	RenewalInterval   = 3 * time.Second
	maxObservationAge = 15 * time.Second
	// reportedEventCount is the part of the stored events that a Report has.
	reportedEventCount = 100
)

var (
	observationLog = eventlog.NewLog[Observation]("health", 1)
	eventLog       = eventlog.NewLog[Event]("failovers", 1000)
)

// Report is the cluster as the console and the status commands show it.
type Report struct {
	KeyColumns []string `json:"key_columns"`
	// Observation has StateUnknown and no nodes, unless a recent one exists.
	Observation
	// AttachedRows is the result of shardmap.State.DescribeAttachedRows.
	AttachedRows string `json:"attached_rows,omitempty"`
	// Events is newest first.
	Events []Event `json:"events"`
	// Notices is in descending order of severity, and empty for a cluster that has been healthy for an hour.
	Notices []Notice `json:"notices"`
}

// SaveObservation stores events and then observation. Repeating the call adds no event.
func SaveObservation(ctx context.Context, store eventlog.Store, observation *Observation, events []Event) error {
	for index, event := range events {
		if err := eventLog.PutRecord(ctx, store, event.Time.UnixNano()+int64(index), event); err != nil {
			return err
		}
	}
	return observationLog.PutRecord(ctx, store, 0, *observation)
}

// LoadObservation returns the last stored observation, or the zero value.
func LoadObservation(ctx context.Context, store eventlog.Store) (*Observation, error) {
	observations, err := observationLog.ListRecords(ctx, store, 1)
	if len(observations) == 0 {
		return &Observation{}, err
	}
	return &observations[0], nil
}

// ReadReport returns the report for state, which has a map. After an error the report has what is known without the store.
func ReadReport(ctx context.Context, store eventlog.Store, state *shardmap.State) (*Report, error) {
	observation, observationErr := LoadObservation(ctx, store)
	events, eventErr := eventLog.ListRecords(ctx, store, reportedEventCount)
	return BuildReport(state, observation, events, time.Now()), errors.Join(observationErr, eventErr)
}

// BuildReport combines state with the parts of observation that are still current at now.
func BuildReport(state *shardmap.State, observation *Observation, events []Event, now time.Time) *Report {
	report := &Report{KeyColumns: state.Map.Current.KeyColumns, Events: append([]Event{}, events...)}
	report.Observation = Observation{Time: observation.Time, Shards: ListShards(state), Nodes: []Node{}}
	isCurrent := now.Sub(observation.Time).Abs() < maxObservationAge
	if isCurrent {
		report.Nodes = append(report.Nodes, observation.Nodes...)
	}
	for index, shard := range report.Shards {
		observed := observation.FindShard(shard.Name)
		hasSamePrimary := observed != nil && observed.Timeline == shard.Timeline
		if isCurrent && hasSamePrimary && (shard.State == StateUnknown || shard.State == observed.State) {
			shard.State, shard.StateTime, shard.SilentStandbys = observed.State, observed.StateTime, observed.SilentStandbys
			report.Shards[index] = shard
		}
		if group := state.Groups[shard.Name]; group != nil {
			report.Shards[index].applyRestore(group)
		}
	}
	report.Notices, report.AttachedRows = report.listNotices(now), state.DescribeAttachedRows()
	if state.Map.IsDetached {
		report.Notices = []Notice{{Text: "the shards are detached"}}
	} else if !isCurrent {
		report.Notices = append([]Notice{{Text: "the health is unknown: the leader has not reported it recently"}}, report.Notices...)
	}
	return report
}
