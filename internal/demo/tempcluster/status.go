package tempcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// The values of Shard.Layout.
const (
	LayoutCurrent = "current"
	LayoutTarget  = "target"
	LayoutRetired = "retired"
)

// The values of MoveStatus.Phase that scripts depend on.
const (
	PhaseNone         = "none"
	PhaseProvisioning = "provisioning"
	PhaseStreaming    = "streaming"
	PhaseAborted      = "aborted"
	PhaseRetired      = "retired"
)

const pollInterval = 100 * time.Millisecond

// Node is one router, controller, agent or replica. Each has only some of the fields.
type Node struct {
	PID      int    `json:"pid"`
	DSN      string `json:"dsn"`
	Role     string `json:"role"`
	IsLeader bool   `json:"is_leader"`
}

// Shard is one replica group.
type Shard struct {
	Name     string `json:"name"`
	Layout   string `json:"layout"`
	Replicas []Node `json:"replicas"`
}

// ClusterStatus is the output of `cluster status --json`.
type ClusterStatus struct {
	Routers     []Node  `json:"routers"`
	Controllers []Node  `json:"controllers"`
	Agents      []Node  `json:"agents"`
	Shards      []Shard `json:"shards"`
}

// MoveStatus is the output of `reshard status --json`.
type MoveStatus struct {
	Phase              string             `json:"phase"`
	Epoch              int64              `json:"epoch"`
	SourceShards       []string           `json:"source_shards"`
	RangeCount         int                `json:"range_count"`
	MovedRangeCount    int                `json:"moved_range_count"`
	CopiedBytes        int64              `json:"copied_bytes"`
	MaxLagSeconds      float64            `json:"max_lag_seconds"`
	MaxWritePauseMS    float64            `json:"max_write_pause_ms"`
	MedianWritePauseMS float64            `json:"median_write_pause_ms"`
	Prediction         Prediction         `json:"prediction"`
	IsVerified         bool               `json:"is_verified"`
	BlockedReason      string             `json:"blocked_reason"`
	NextStep           string             `json:"next_step"`
	ScannedBytes       int64              `json:"verification_scanned_bytes"`
	PhaseSeconds       map[string]float64 `json:"phase_seconds"`
	Sources            []SourceStatus     `json:"sources"`
	Request            Request            `json:"request"`
}

// Request is the last command of a move.
type Request struct {
	ID int64 `json:"id"`
}

// Prediction is the balance that the plan expected: the maximum of the new shards over their mean.
type Prediction struct {
	WriteRatio float64 `json:"max_to_mean_writes"`
	SizeRatio  float64 `json:"max_to_mean_bytes"`
}

// SourceStatus describes the stream of one shard.
type SourceStatus struct {
	Shard            string  `json:"shard"`
	Direction        string  `json:"direction"`
	State            string  `json:"state"`
	LagSeconds       float64 `json:"lag_seconds"`
	RetainedWALBytes int64   `json:"retained_wal_bytes"`
	Generation       int64   `json:"generation"`
	InboxChangeCount int64   `json:"inbox_change_count"`
	DivergenceReason string  `json:"divergence_reason"`
	ScannedRole      string  `json:"scanned_role"`
	ScannedBytes     int64   `json:"verification_scanned_bytes"`
	TotalBytes       int64   `json:"verification_total_bytes"`
}

func readStatus[Status any](ctx context.Context, c *Cluster, command string) (*Status, error) {
	output, err := c.RunCommand(ctx, command, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status Status
	if err := json.Unmarshal(output, &status); err != nil {
		return nil, fmt.Errorf("parse the output of `%s status --json`: %w", command, err)
	}
	return &status, nil
}

// GetClusterStatus runs `cluster status`.
func (c *Cluster) GetClusterStatus(ctx context.Context) (*ClusterStatus, error) {
	status, err := readStatus[ClusterStatus](ctx, c, "cluster")
	if err != nil || c.options.ShardLogin == nil {
		return status, err
	}
	for _, shard := range status.Shards {
		for index, replica := range shard.Replicas {
			_, location, _ := strings.Cut(replica.DSN, "@")
			shard.Replicas[index].DSN = fmt.Sprintf("postgres://%s@%s", c.options.ShardLogin, location)
		}
	}
	return status, nil
}

// GetMoveStatus runs `reshard status`.
func (c *Cluster) GetMoveStatus(ctx context.Context) (*MoveStatus, error) {
	return readStatus[MoveStatus](ctx, c, "reshard")
}

// WaitForMoveStatus polls `reshard status` until condition holds or ctx ends.
func (c *Cluster) WaitForMoveStatus(ctx context.Context, condition func(*MoveStatus) bool) (*MoveStatus, error) {
	for {
		status, err := c.GetMoveStatus(ctx)
		if err == nil && condition(status) {
			return status, nil
		}
		if sleepErr := timeutil.Sleep(ctx, pollInterval); sleepErr != nil {
			return nil, fmt.Errorf("the move did not reach the expected status; the last one is %+v: %w", status, cmp.Or(err, sleepErr))
		}
	}
}

// IsCutOver reports whether the target layout of a running move owns every range.
func (s *MoveStatus) IsCutOver() bool {
	return s.Phase == PhaseStreaming && s.MovedRangeCount == s.RangeCount
}

// GetPrimary returns the primary, or the zero Node if there is none.
func (s Shard) GetPrimary() Node {
	for _, replica := range s.Replicas {
		if replica.Role == "primary" {
			return replica
		}
	}
	return Node{}
}

// ListShards returns the shards of layout, in layout order.
func (s *ClusterStatus) ListShards(layout string) []Shard {
	shards := slices.DeleteFunc(slices.Clone(s.Shards), func(shard Shard) bool { return shard.Layout != layout })
	slices.SortFunc(shards, func(a, b Shard) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })
	return shards
}

// ListPrimaryDSNs returns the administrator DSNs of the primaries of layout, in layout order.
func (c *Cluster) ListPrimaryDSNs(ctx context.Context, layout string) ([]string, error) {
	status, err := c.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	var dsns []string
	for _, shard := range status.ListShards(layout) {
		if shard.GetPrimary().DSN == "" {
			return nil, fmt.Errorf("shard %s has no primary", shard.Name)
		}
		dsns = append(dsns, shard.GetPrimary().DSN)
	}
	return dsns, nil
}

// ListOwnerDSNs is ListPrimaryDSNs for the layout that owns every range.
func (c *Cluster) ListOwnerDSNs(ctx context.Context) ([]string, error) {
	status, err := c.GetMoveStatus(ctx)
	switch {
	case err != nil:
		return nil, err
	case status.IsCutOver() && len(status.SourceShards) > 0:
		return nil, fmt.Errorf("the move from %v is partial, so neither layout owns every row; retire or roll back first", status.SourceShards)
	case status.IsCutOver():
		return c.ListPrimaryDSNs(ctx, LayoutTarget)
	case status.Phase == PhaseStreaming && status.MovedRangeCount > 0:
		return nil, fmt.Errorf("%d of %d ranges have moved, so neither layout owns every row; cut over or roll back first",
			status.MovedRangeCount, status.RangeCount)
	}
	return c.ListPrimaryDSNs(ctx, LayoutCurrent)
}
