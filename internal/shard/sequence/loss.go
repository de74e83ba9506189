package sequence

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A restore returns a shard to an earlier class and position. The values that it has issued since can be in any column of another shard,
// or outside the cluster, so no scan finds them. The shard continues a margin above the highest position that is known.
// See journal/bugs/restored-shard-repeats-sequence-values.md.

const (
	// A watermark is raised when a position exceeds it by watermarkSlack increments, or by 1/watermarkSlackDivisor of the remaining values.
	watermarkSlack, watermarkSlackDivisor = 10_000, 256
	// lossMargin calls of nextval, but at most 1/lossMarginDivisor of the remaining values, cover that slack and the time since the last reading.
	lossMargin, lossMarginDivisor = 100_000, 16
	// anyShard is the key in Watermarks for the shards with a class, whose positions are comparable.
	anyShard = ""
)

// Watermarks has positions that the sequences have reached, by name and shard. An entry never decreases.
type Watermarks map[string]map[string]int64

// RaiseEntry sets one entry to position, unless it is higher.
func (w Watermarks) RaiseEntry(name, shard string, position int64) {
	if w[name] == nil {
		w[name] = map[string]int64{}
	}
	if recorded, isRecorded := w[name][shard]; !isRecorded || position > recorded {
		w[name][shard] = position
	}
}

// WatermarkRecorder collects the positions that a Cluster reads. The zero value is ready for use.
type WatermarkRecorder struct {
	mutex sync.Mutex
	// watermarks has all that were observed, and hasChanges is true until the last of them is stored.
	watermarks Watermarks
	hasChanges bool
}

// observePositions accepts a nil r.
func (r *WatermarkRecorder) observePositions(shard string, positions shardPositions) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.watermarks == nil {
		r.watermarks = Watermarks{}
	}
	for name, state := range positions {
		key := shard
		if isInterleaved(state) {
			key = anyShard
		}
		recorded, isRecorded := r.watermarks[name][key]
		if !isRecorded {
			recorded = state.findFirstValue()
		}
		slack := min(watermarkSlack*float64(state.Increment), (float64(state.MaxValue)-float64(state.LastValue))/watermarkSlackDivisor)
		if canLoseValues(state) && float64(state.LastValue)-float64(recorded) > slack {
			r.watermarks.RaiseEntry(name, key, state.LastValue)
			r.hasChanges = true
		}
	}
}

// StoreChanges calls store if a watermark has risen since its last success. No Cluster may be using r.
func (r *WatermarkRecorder) StoreChanges(store func(Watermarks) error) (err error) {
	if r.hasChanges {
		err = store(r.watermarks)
		r.hasChanges = err != nil
	}
	return err
}

// ObservePositions reads the positions of shards for c.Recorder.
func (c *Cluster) ObservePositions(ctx context.Context, shards []string) error {
	_, err := c.readAllPositions(ctx, shards)
	return err
}

func canLoseValues(state *State) bool {
	return state.Stage != StageUnassigned && state.Increment > 0 && !state.IsCyclic
}

// SeparateClasses shrinks the classes of shards until they are disjoint. It gives none a class that another shard can have.
func (c *Cluster) SeparateClasses(ctx context.Context, shards []string) error {
	all, err := c.readAllPositions(ctx, shards)
	if err != nil || len(c.planChanges(all, chooseDepthsOfOverlap)) == 0 {
		return err
	}
	return c.assignClassesOf(ctx, shards, chooseDepthsOfOverlap)
}

// chooseDepthsOfOverlap is the depthChooser that only shrinks classes, because planAssignments does nothing else while two overlap.
// A sequence that DDL has recreated on a shard is left to the Balancer, and no router uses it meanwhile.
func chooseDepthsOfOverlap(sequence *shardmap.Sequence, states []*State) []int {
	assigned := slices.DeleteFunc(slices.Clone(states), func(state *State) bool { return state.Stage == StageUnassigned })
	if !slices.ContainsFunc(states, isInterleaved) || slices.ContainsFunc(assigned, isDirectlyCreated) || !haveOverlap(sequence, assigned) {
		return nil
	}
	return chooseEqualDepths(sequence, len(states))
}

// ComputeLossBounds returns, for each key of hasLoss, the values that this element of shards must pass: the positions of the shards that
// can have had a part of its class and, if its value is true, the watermarks and the margin. It must follow SeparateClasses.
func (c *Cluster) ComputeLossBounds(ctx context.Context, shards []string, watermarks Watermarks, hasLoss map[string]bool,
) (map[string]Bounds, error) {
	all, err := c.readAllPositions(ctx, shards)
	if err != nil {
		return nil, err
	}
	limits, bounds := listSkipLimits(c.Map.Sequences, all), map[string]Bounds{}
	for shard, needsMargin := range hasLoss {
		shardIndex := slices.Index(shards, shard)
		bounds[shard] = Bounds{}
		for name, state := range all[shardIndex] {
			limit, positions := state.MaxValue-(state.MaxValue/16-state.LastValue/16), listSharedPositions(all, state)
			if limits[name] != nil {
				limit = limits[name][shardIndex]
			}
			for key, position := range watermarks[name] {
				if needsMargin && (key == anyShard || key == shard) {
					positions = append(positions, position)
				}
			}
			// A higher position is that of another interval or of an earlier definition, or would exhaust the sequence.
			positions = slices.DeleteFunc(positions, func(position int64) bool { return position > limit })
			if !canLoseValues(state) || len(positions) == 0 {
				continue
			}
			bound := slices.Max(positions)
			if needsMargin {
				bound += int64(min(lossMargin*float64(state.Stride), (float64(limit)-float64(bound))/lossMarginDivisor))
			}
			bounds[shard][name] = bound
		}
	}
	return bounds, nil
}

// listSharedPositions returns the highest used value of own, and that of each shard with a class of the same sequence.
func listSharedPositions(all []shardPositions, own *State) (values []int64) {
	for _, positions := range all {
		if state := positions[own.Name]; state == own || state != nil && isInterleaved(state) {
			values = append(values, max(state.findUnusedValue(), math.MinInt64+1)-1)
		}
	}
	return values
}

// AdvanceShards makes every later value of each of shards exceed its element of bounds.
func (c *Cluster) AdvanceShards(ctx context.Context, shards []string, bounds map[string]Bounds) error {
	return c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return c.advanceShard(ctx, conn, bounds[shard])
	})
}
