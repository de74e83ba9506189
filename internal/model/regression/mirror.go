package regression

import "time"

const (
	// MirrorPath is where a router's admin listener serves a MirrorRequest.
	MirrorPath = "/v1/mirror"
	// MaxMirrorDuration limits one MirrorRequest, so that the mirroring ends soon after the command that repeats it.
	MaxMirrorDuration = 5 * time.Second
)

// MirrorRequest makes the routers repeat a share of the reads on the new layout.
type MirrorRequest struct {
	Percent  float64       `json:"percent"`
	Duration time.Duration `json:"duration_ns"`
}

// MirrorReport has the sampled reads in GroupBaseline, and their repetitions in GroupNew.
type MirrorReport struct {
	Statements Statements `json:"statements"`
	// DroppedCount is the number of sampled reads that were not repeated, because too many were running.
	DroppedCount int64 `json:"dropped_count"`
	// RouterErrors has a line for each router that did not answer.
	RouterErrors []string `json:"router_errors,omitempty"`
}
