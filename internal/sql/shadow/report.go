package shadow

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Path is where a router's admin listener takes a target shardmap.Layout by POST, and answers with a Report.
const Path = "/v1/shadow"

const (
	// minObservationDuration is the observation below which a report warns that it can miss periodic jobs.
	minObservationDuration = 5 * time.Minute
	// minLiveCount separates the application's traffic from a statement that somebody typed once.
	minLiveCount = 2
	// MaxListedCount limits the findings of each effect in text.
	MaxListedCount = 10
)

// Effect is what a move does to a statement or a transaction.
type Effect string

// The effects.
const (
	// EffectRefused means an error after the move, and EffectRefusedDuringMove one only until the last cut.
	EffectRefused           Effect = "refused"
	EffectRefusedDuringMove Effect = "refused_during_move"
	// EffectKeyChangeRefused means an error if the statement changes a key column that it sets. No sample shows whether it does.
	EffectKeyChangeRefused Effect = "key_change_refused"
	// EffectGather means that the router begins to gather the statement's rows, and fails if they exceed sqlroute.MaxGatherBytes.
	EffectGather Effect = "gather"
	// EffectKeySearch means a search of every shard for a generated key that the statement supplies.
	EffectKeySearch Effect = "key_search"
	// EffectFanOut means several shards for each execution.
	EffectFanOut Effect = "fan_out"
	// EffectSpansShards means a two-phase commit, if the rows of more than one of the shards are written.
	EffectSpansShards Effect = "spans_shards"
	// EffectLookup means one read of a lookup index, and then the shards that have the rows.
	EffectLookup Effect = "lookup"
)

// effects is in descending order of severity.
var effects = []Effect{
	EffectRefused, EffectRefusedDuringMove, EffectKeyChangeRefused, EffectGather,
	EffectFanOut, EffectKeySearch, EffectSpansShards, EffectLookup,
}

// IsRefusal reports whether the client would get an error.
func (e Effect) IsRefusal() bool { return e == EffectRefused || e == EffectRefusedDuringMove }

// Finding is one effect on the executions of one fingerprint. It contains no constant or parameter of a statement.
type Finding struct {
	Effect      Effect `json:"effect"`
	Fingerprint uint64 `json:"fingerprint,string"`
	// Statements has the text of a statement's fingerprint, or those of a transaction's distinct statements.
	Statements []string `json:"statements"`
	// IsolationLevel is empty for a statement.
	IsolationLevel string `json:"isolation_level,omitempty"`
	// Count and PerSecond estimate, from the samples, the executions that have the effect.
	Count     float64 `json:"count"`
	PerSecond float64 `json:"per_second"`
	// CoreCount is the part of Report.CoreCountAfter that those executions need. It is 0 for a transaction.
	CoreCount float64 `json:"core_count"`
	// The shard counts are the maxima of the samples, without lookups.
	ShardCountBefore int    `json:"shard_count_before"`
	ShardCountAfter  int    `json:"shard_count_after"`
	Refusal          string `json:"refusal,omitempty"`
}

// Report is the assessment of one router's traffic, or the sum of several.
type Report struct {
	// RouterCount is the number of routers that answered, and RouterErrors has a line for each other one.
	RouterCount  int      `json:"router_count"`
	RouterErrors []string `json:"router_errors,omitempty"`
	// ObservedSeconds is the shortest observation among the routers.
	ObservedSeconds     float64 `json:"observed_seconds"`
	StatementCount      int64   `json:"statement_count"`
	StatementsPerSecond float64 `json:"statements_per_second"`
	// The core counts are lower bounds of the CPU that the statements need on all primaries of the current and the new layout.
	CoreCountBefore float64 `json:"core_count_before"`
	CoreCountAfter  float64 `json:"core_count_after"`
	// UnassessedCount is the number of executions without a sample, because of the routers' memory limits.
	UnassessedCount int64 `json:"unassessed_count"`
	// Findings is in descending order of severity, and then of rate.
	Findings []Finding `json:"findings"`
}

// AddCounts adds the counts and the findings of other. MergeFindings must follow the last call.
func (r *Report) AddCounts(other *Report) {
	r.StatementCount += other.StatementCount
	r.StatementsPerSecond += other.StatementsPerSecond
	r.CoreCountBefore += other.CoreCountBefore
	r.CoreCountAfter += other.CoreCountAfter
	r.UnassessedCount += other.UnassessedCount
	r.Findings = append(r.Findings, other.Findings...)
}

// MergeFindings leaves one finding for each fingerprint and effect, and sorts them.
func (r *Report) MergeFindings() {
	type key struct {
		fingerprint uint64
		effect      Effect
	}
	merged, indexes := []Finding{}, map[key]int{}
	for _, finding := range r.Findings {
		index, isPresent := indexes[key{finding.Fingerprint, finding.Effect}]
		if !isPresent {
			indexes[key{finding.Fingerprint, finding.Effect}], merged = len(merged), append(merged, finding)
			continue
		}
		sum := &merged[index]
		sum.Count, sum.PerSecond = sum.Count+finding.Count, sum.PerSecond+finding.PerSecond
		sum.CoreCount += finding.CoreCount
		sum.ShardCountBefore, sum.ShardCountAfter =
			max(sum.ShardCountBefore, finding.ShardCountBefore), max(sum.ShardCountAfter, finding.ShardCountAfter)
	}
	slices.SortFunc(merged, func(left, right Finding) int {
		return cmp.Or(cmp.Compare(slices.Index(effects, left.Effect), slices.Index(effects, right.Effect)),
			cmp.Compare(right.PerSecond, left.PerSecond), cmp.Compare(left.Fingerprint, right.Fingerprint))
	})
	r.Findings = merged
}

// RefuseSpanningWrites makes a refusal of each finding that stays on one shard now and would need a two-phase commit.
func (r *Report) RefuseSpanningWrites(refusal string) {
	for index := range r.Findings {
		if finding := &r.Findings[index]; finding.Effect == EffectSpansShards && finding.ShardCountBefore == 1 {
			finding.Effect, finding.Refusal = EffectRefused, refusal
		}
	}
	r.MergeFindings()
}

// BreaksLiveTraffic reports whether the finding is a refusal of something that has run repeatedly.
func (f *Finding) BreaksLiveTraffic() bool { return f.Effect.IsRefusal() && f.Count >= minLiveCount }

// FormatSQL returns the statement, or the transaction's statements, on one line.
func (f *Finding) FormatSQL() string {
	if f.IsolationLevel == "" {
		return strings.Join(f.Statements, "; ")
	}
	return fmt.Sprintf("BEGIN ISOLATION LEVEL %s; %s; COMMIT", strings.ToUpper(f.IsolationLevel), strings.Join(f.Statements, "; "))
}

// FormatRefusal returns a sentence about a finding whose effect is a refusal.
func (f *Finding) FormatRefusal() string {
	stage := "after"
	switch f.Effect { //nolint:exhaustive // The other effects are no refusals.
	case EffectRefusedDuringMove:
		stage = "during"
	case EffectKeyChangeRefused:
		stage = "if it changes a key after"
	}
	return fmt.Sprintf("the routers would refuse `%s` (%s, %.0f seen) %s the move: %s",
		f.FormatSQL(), formatRate(f.PerSecond), f.Count, stage, f.Refusal)
}

// FormatGatherWarning returns a sentence about a finding with EffectGather.
func (f *Finding) FormatGatherWarning() string {
	return fmt.Sprintf("the routers would gather the rows of `%s` (%s) from several shards, which is slower and fails beyond a size limit",
		f.FormatSQL(), formatRate(f.PerSecond))
}

// ListLimitations returns a sentence for each reason why the report can miss traffic.
func (r *Report) ListLimitations() (limitations []string) {
	for _, routerError := range r.RouterErrors {
		limitations = append(limitations, "the traffic of "+routerError)
	}
	switch {
	case r.RouterCount == 0:
		limitations = append(limitations, "no router answered, so the application's statements were not checked against the new key")
	case r.StatementCount == 0:
		limitations = append(limitations, fmt.Sprintf("the routers saw no statement in the last %s, so none was checked against the new key",
			r.getObservation()))
	case r.getObservation() < minObservationDuration:
		limitations = append(limitations, fmt.Sprintf("a router has observed the traffic for only %s, "+
			"so rare statements may not have been checked against the new key", r.getObservation()))
	}
	if r.UnassessedCount > 0 {
		limitations = append(limitations, fmt.Sprintf("%d executions were not checked against the new key, "+
			"because they were too large or too varied to sample", r.UnassessedCount))
	}
	return limitations
}

func (r *Report) getObservation() time.Duration {
	return time.Duration(r.ObservedSeconds) * time.Second
}

// WriteTable writes the findings with tabs between the columns, or nothing if there was no traffic.
func (r *Report) WriteTable(writer io.Writer) {
	if r == nil || r.StatementCount == 0 {
		return
	}
	fmt.Fprintf(writer, "\nThe routers (%d) ran statements at %s in the last %s. Any that is not listed stays on one shard.\n",
		r.RouterCount, formatRate(r.StatementsPerSecond), r.getObservation())
	if len(r.Findings) > 0 {
		fmt.Fprintln(writer, "TRAFFIC\tRATE\tSHARDS NOW\tAFTER\tSTATEMENT")
	}
	counts := map[Effect]int{}
	for _, finding := range r.Findings {
		after := fmt.Sprint(finding.ShardCountAfter)
		switch finding.Effect {
		case EffectRefused:
			after = "-"
		case EffectLookup, EffectSpansShards:
			after = "up to " + after
		}
		if counts[finding.Effect]++; counts[finding.Effect] <= MaxListedCount {
			fmt.Fprintf(writer, "%s\t%s\t%d\t%s\t%s\n", strings.ReplaceAll(string(finding.Effect), "_", " "),
				formatRate(finding.PerSecond), finding.ShardCountBefore, after, finding.FormatSQL())
		}
	}
	for _, effect := range effects {
		if counts[effect] > MaxListedCount {
			fmt.Fprintf(writer, "... and %d rarer ones with the effect %s; --json lists all.\n", counts[effect]-MaxListedCount, effect)
		}
	}
}

func formatRate(perSecond float64) string {
	switch {
	case perSecond >= 10:
		return fmt.Sprintf("%.0f/s", perSecond)
	case perSecond >= 0.1:
		return fmt.Sprintf("%.1f/s", perSecond)
	}
	return fmt.Sprintf("%.0f/h", perSecond*time.Hour.Seconds())
}
