package assumption

import (
	"slices"
	"time"
)

// MaxViolationCount is the number of known violations at which the scan waits for repairs.
const MaxViolationCount = 100

// key has the text of each column of an index. nil is NULL.
type key []*string

// Violation is a pair of rows that contradict an assumption.
type Violation struct {
	Constraint Constraint `json:"constraint"`
	// Shards has the shard of each row. Those of a foreign key are equal.
	Shards [2]string `json:"shards"`
	// Key locates the first row.
	Key key `json:"key"`
	// Description names the constraint and both rows.
	Description string `json:"description"`
}

// Progress is the state of one pass over all constraints. Any process can continue from its JSON form. The zero value begins a pass.
type Progress struct {
	// FinishedIDs has the computeID of each constraint that the pass has scanned.
	FinishedIDs []uint64 `json:"finished_ids"`
	// Position is that of the running scan, or nil.
	Position *position `json:"position"`
	// Violations has those that existed at their last check, also of earlier passes.
	Violations []Violation `json:"violations"`
	// HasHadViolation requires another pass, because a repair can cause a violation among the scanned rows.
	HasHadViolation bool          `json:"has_had_violation"`
	Duration        time.Duration `json:"duration_ns"`
}

// position is how far the scan of one constraint is.
type position struct {
	Constraint Constraint `json:"constraint"`
	// LastKey is the highest key of a unique index that has been compared on all shards, or nil.
	LastKey key `json:"last_key"`
	// Heaps is by shard index, for the other kinds.
	Heaps []heapPosition `json:"heaps"`
}

// ListUnfinished returns the elements of constraints that the pass has not scanned completely.
func (p *Progress) ListUnfinished(constraints []Constraint) []Constraint {
	return slices.DeleteFunc(slices.Clone(constraints), func(constraint Constraint) bool {
		_, isFinished := slices.BinarySearch(p.FinishedIDs, constraint.computeID())
		return isFinished
	})
}

// RestartPass discards everything but the known violations.
func (p *Progress) RestartPass() {
	*p = Progress{Violations: p.Violations, HasHadViolation: len(p.Violations) > 0}
}

func (p *Progress) finishScan() {
	p.FinishedIDs, p.Position = append(p.FinishedIDs, p.Position.Constraint.computeID()), nil
	slices.Sort(p.FinishedIDs)
}

func (p *Progress) addViolation(violation Violation) {
	if !slices.ContainsFunc(p.Violations, func(known Violation) bool { return known.Description == violation.Description }) {
		p.Violations, p.HasHadViolation = append(p.Violations, violation), true
	}
}
