package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
)

const (
	// eventNoticeDuration is how long a change of a primary remains a notice.
	eventNoticeDuration = time.Hour
	// maxNamedCount is the number of shards or nodes that one notice names.
	maxNamedCount = 3
)

// Notice is one line for the operator.
type Notice struct {
	Text string `json:"text"`
	// IsOutage is true if a shard refuses or delays requests now.
	IsOutage bool `json:"is_outage"`
}

// listNotices returns at most one notice for each kind of fault, whatever the number of shards.
func (r *Report) listNotices(now time.Time) []Notice {
	return slices.DeleteFunc([]Notice{
		{Text: r.describeShards(StateNoPrimary, "has no primary", now), IsOutage: true},
		{Text: r.describeShards(StateNoQuorum, "lacks the standbys that its commits need", now), IsOutage: true},
		{Text: r.describeShards(StateRepairing, "was restored or has restarted without a proof of its commits, and serves after its repair", now), IsOutage: true},
		{Text: r.describePartialCommits()},
		{Text: r.describeArchiveGaps()},
		{Text: r.describeShards(StateDegraded, "lacks a standby", now)},
		{Text: r.describeNodes()},
		{Text: r.describeRecentEvents(now)},
	}, func(notice Notice) bool { return notice.Text == "" })
}

func joinTexts(texts []string) string {
	if omittedCount := len(texts) - maxNamedCount; omittedCount > 0 {
		texts = append(texts[:maxNamedCount], fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(texts, "; ")
}

func formatAge(startTime, now time.Time) string {
	if age := max(now.Sub(startTime), 0); age < 2*time.Minute {
		return fmt.Sprintf("%.0f s", age.Seconds())
	}
	return fmt.Sprintf("%.0f min", now.Sub(startTime).Minutes())
}

func (r *Report) describeShards(state ShardState, predicate string, now time.Time) string {
	var texts []string
	for _, shard := range r.Shards {
		if shard.State != state {
			continue
		}
		text := shard.Name + " " + predicate
		if !shard.StateTime.IsZero() {
			text += " (for " + formatAge(shard.StateTime, now) + ")"
		}
		if len(shard.SilentStandbys) > 0 {
			text += ", with no answer from " + english.WordSeries(shard.SilentStandbys, "and")
		}
		if shard.RepairError != "" && state == StateRepairing {
			text += ", which waits: " + shard.RepairError
		}
		texts = append(texts, text)
	}
	return joinTexts(texts)
}

func (r *Report) describeNodes() string {
	var texts []string
	for _, node := range r.Nodes {
		if !node.IsReachable {
			texts = append(texts, node.Role+" "+node.Name+" does not answer")
		}
	}
	return joinTexts(texts)
}

// describeRecentEvents has the last event of each shard that has a primary again.
func (r *Report) describeRecentEvents(now time.Time) string {
	var texts []string
	isListed := map[string]bool{}
	for _, event := range r.Events {
		shard := r.FindShard(event.Shard)
		if !isListed[event.Shard] && shard != nil && shard.State != StateNoPrimary && now.Sub(event.Time) < eventNoticeDuration {
			texts = append(texts, fmt.Sprintf("%s %s (%s ago)", event.Shard, event.Change, formatAge(event.Time, now)))
		}
		isListed[event.Shard] = true
	}
	return joinTexts(texts)
}

// FormatSummary returns a line with the current layout and the states of all shards, and one for each notice.
func (r *Report) FormatSummary() string {
	var states []ShardState
	currentCount, countsByState := 0, map[ShardState]int{}
	for _, shard := range r.Shards {
		if countsByState[shard.State]++; countsByState[shard.State] == 1 {
			states = append(states, shard.State)
		}
		if !shard.IsTarget {
			currentCount++
		}
	}
	text := fmt.Sprintf("%s on (%s)", english.Plural(currentCount, "shard", ""), strings.Join(r.KeyColumns, ", "))
	if currentCount < len(r.Shards) {
		text += fmt.Sprintf(" and %d new", len(r.Shards)-currentCount)
	}
	var counts []string
	for _, state := range states {
		counts = append(counts, fmt.Sprint(countsByState[state], " ", strings.Replace(string(state), "no_", "without a ", 1)))
	}
	text += ": " + strings.Join(counts, ", ")
	for _, notice := range r.Notices {
		text += "\n" + notice.Text
	}
	return text
}
