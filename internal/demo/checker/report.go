package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// ViolationKind classifies a violation.
type ViolationKind string

// The kinds of violation.
const (
	NotLinearizable ViolationKind = "not_linearizable" // No order of a row's operations explains the replies.
	WrongResult     ViolationKind = "wrong_result"     // A reply has a row twice, out of order, or outside its WHERE clause.
	LostRow         ViolationKind = "lost_row"         // A row that nobody deleted is on no shard.
	DuplicatedRow   ViolationKind = "duplicated_row"   // A row is stored more than once.
	ResurrectedRow  ViolationKind = "resurrected_row"  // A row is stored although its delete was acknowledged.
	StaleRow        ViolationKind = "stale_row"        // The stored version precedes an acknowledged write.
	CorruptRow      ViolationKind = "corrupt_row"      // The stored keys, total, body or lines differ from what was written.
	UnexpectedRow   ViolationKind = "unexpected_row"   // A stored row has no insert, or a line has no invoice.
	DuplicatedID    ViolationKind = "duplicated_id"    // A sequence value was issued twice.
	ClientError     ViolationKind = "client_error"     // A request failed or has an unknown outcome.
	SlowWrite       ViolationKind = "slow_write"       // A write waited longer than Options.WriteWaitLimit.
)

const maxExampleCount = 3

// Finding summarizes the violations of one kind.
type Finding struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Report is the result of Check.
type Report struct {
	OperationCount int `json:"operation_count"`
	FailedCount    int `json:"failed_count"`
	UnknownCount   int `json:"unknown_count"`
	// TouchedRowCount is the number of rows whose operations were checked for linearizability.
	TouchedRowCount int                        `json:"touched_row_count"`
	StoredRowCount  int64                      `json:"stored_row_count"`
	MaxWriteWait    time.Duration              `json:"max_write_wait_ns"`
	Violations      map[ViolationKind]*Finding `json:"violations"`

	mutex sync.Mutex // Guards Violations while Check runs.
}

func (r *Report) addViolation(kind ViolationKind, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	finding := r.Violations[kind]
	if finding == nil {
		finding = &Finding{}
		r.Violations[kind] = finding
	}
	finding.Count++
	if len(finding.Examples) < maxExampleCount {
		finding.Examples = append(finding.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Merge adds the report of another Partition.
func (r *Report) Merge(other *Report) {
	r.OperationCount += other.OperationCount
	r.FailedCount += other.FailedCount
	r.UnknownCount += other.UnknownCount
	r.TouchedRowCount += other.TouchedRowCount
	r.StoredRowCount += other.StoredRowCount
	r.MaxWriteWait = max(r.MaxWriteWait, other.MaxWriteWait)
	for kind, finding := range other.Violations {
		if r.Violations == nil {
			r.Violations = map[ViolationKind]*Finding{}
		}
		merged := cmp.Or(r.Violations[kind], &Finding{})
		examples := slices.Concat(merged.Examples, finding.Examples)
		r.Violations[kind] = &Finding{Count: merged.Count + finding.Count, Examples: examples[:min(len(examples), maxExampleCount)]}
	}
}

// ListViolationKinds returns the kinds of violation that were found, sorted.
func (r *Report) ListViolationKinds() []ViolationKind { return slices.Sorted(maps.Keys(r.Violations)) }

// HasPassed reports whether there is no violation.
func (r *Report) HasPassed() bool { return len(r.Violations) == 0 }

// String returns the verdict, followed by examples of each kind of violation.
func (r *Report) String() string {
	verdict := "PASS"
	if !r.HasPassed() {
		verdict = "FAIL"
	}
	lines := []string{fmt.Sprintf("%s: %d requests on %d rows, %d stored rows, %d client errors",
		verdict, r.OperationCount, r.TouchedRowCount, r.StoredRowCount, r.FailedCount+r.UnknownCount)}
	for _, kind := range r.ListViolationKinds() {
		lines = append(lines, fmt.Sprintf("  %s: %d", kind, r.Violations[kind].Count))
		for _, example := range r.Violations[kind].Examples {
			lines = append(lines, "    "+example)
		}
	}
	return strings.Join(lines, "\n")
}
