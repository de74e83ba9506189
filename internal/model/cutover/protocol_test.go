package cutover_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/shardmap/shardmaptest"
)

// fault is what happens to one call of a step.
type fault int

const (
	_ fault = iota // No fault.
	// faultLostRequest fails the call now, and delivers it at the end of the scenario.
	faultLostRequest
	faultLostReply
	// faultLocalThaw lets the shard thaw itself just before the call.
	faultLocalThaw
	// faultWatchdogAbort lets another process abort the cut just before the call.
	faultWatchdogAbort
	faultCount
)

var errInjected = errors.New("injected fault")

type fenceState struct {
	mode    string
	version int64
}

// cluster is the fences of model/cutover.pml for one range, with two old shards and one new one.
type cluster struct {
	mutex    sync.Mutex
	shardMap *shardmap.Map
	fences   map[string]*fenceState
	// faults is by "step shard". Each is used once.
	faults       map[string]fault
	delayedCalls []func() error
	// drainedCutIDs has, by owner, the last cut whose barrier its followers have applied.
	drainedCutIDs map[string]int64
	violations    []string
}

func newCluster() *cluster {
	return &cluster{
		shardMap: &shardmap.Map{
			Epoch: 1, Current: &shardmap.Layout{Shards: []string{"a", "b"}},
			Move: &shardmap.Move{
				Target: &shardmap.Layout{
					ID: 2, Shards: []string{"new"}, LowerBounds: []keyspace.ID{keyspace.FullInterval.First}, RangeShards: []int{0},
				},
				Phase: shardmap.PhaseStreaming, Moved: shardmap.NewRangeSet(1), EverMoved: shardmap.NewRangeSet(1),
				IsVerified: true, Request: &shardmap.Request{Command: shardmap.CommandCutover},
			},
		},
		fences:        map[string]*fenceState{"a": {mode: "serving"}, "b": {mode: "serving"}, "new": {mode: "closed"}},
		drainedCutIDs: map[string]int64{},
	}
}

func (c *cluster) UpdateMap(_ context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next, err := shardmaptest.ApplyUpdate(c.shardMap, update)
	if err != nil {
		return nil, err
	}
	if cut := next.Move.Cut; next.Move.Moved.Contains(0) != c.shardMap.Move.Moved.Contains(0) {
		owners, _ := next.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
		if slices.ContainsFunc(owners, func(owner string) bool { return c.drainedCutIDs[owner] != cut.ID || c.fences[owner].mode != "closed" }) {
			c.violations = append(c.violations, fmt.Sprintf("cut %d committed before every owner was drained and closed", cut.ID))
		}
	}
	c.shardMap = next
	return next, nil
}

// setMode follows pgrekey.set_mode. The caller holds c.mutex.
func (c *cluster) setMode(shard, mode string, version, requiredVersion int64) error {
	state := c.fences[shard]
	if state.version < version && (requiredVersion == 0 || state.version == requiredVersion) {
		*state = fenceState{mode: mode, version: version}
	}
	if c.fences["new"].mode != "closed" && (c.fences["a"].mode != "closed" || c.fences["b"].mode != "closed") {
		c.violations = append(c.violations, "both layouts serve the range")
	}
	if *state != (fenceState{mode: mode, version: version}) {
		return errors.New("refused")
	}
	return nil
}

func (c *cluster) runStep(ctx context.Context, step, shard string, cutID int64, effect func() error) error {
	c.mutex.Lock()
	injected := c.faults[step+" "+shard]
	delete(c.faults, step+" "+shard)
	c.mutex.Unlock()
	if injected == faultWatchdogAbort {
		if _, err := cutover.DecideCut(ctx, c, cutID, shardmap.DecisionAborted); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch injected {
	case faultLostRequest:
		c.delayedCalls = append(c.delayedCalls, effect)
		return errInjected
	case faultLostReply:
		return errors.Join(effect(), errInjected)
	case faultLocalThaw:
		_ = c.setMode(shard, "serving", 4*cutID+2, 4*cutID)
	}
	return effect()
}

func (c *cluster) Freeze(ctx context.Context, shard string, cut *shardmap.Cut) (walpos.LSN, error) {
	return walpos.LSN(cut.ID), c.runStep(ctx, "freeze", shard, cut.ID, func() error { return c.setMode(shard, "frozen", 4*cut.ID, 0) })
}

func (c *cluster) WaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, _ []int) error {
	return c.runStep(ctx, "drain", shard, int64(barrier), func() error {
		c.drainedCutIDs[shard] = int64(barrier)
		return nil
	})
}

func (c *cluster) AdvanceFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	cut := shardMap.Move.Cut
	owners, followers := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	return c.runStep(ctx, "advance", followers[0], cut.ID, func() error {
		if slices.ContainsFunc(owners, func(owner string) bool { return c.fences[owner].version < 4*cut.ID }) {
			c.violations = append(c.violations, fmt.Sprintf("cut %d advanced its followers before every owner was frozen", cut.ID))
		}
		return nil
	})
}

func (c *cluster) PrepareFollowers(context.Context, *shardmap.Map) error { return nil }

func (c *cluster) Close(ctx context.Context, shard string, cut *shardmap.Cut) error {
	return c.runStep(ctx, "close", shard, cut.ID, func() error { return c.setMode(shard, "closed", 4*cut.ID+1, 4*cut.ID) })
}

func (c *cluster) ApplyDecision(ctx context.Context, shard string, cut *shardmap.Cut) error {
	return c.runStep(ctx, "apply", shard, cut.ID, func() error {
		_ = c.setMode(shard, "serving", 4*cut.ID+2, 0)
		return nil
	})
}

// runCut cuts the range to its other layout, and resolves whatever a failure leaves.
func (c *cluster) runCut(t require.TestingT, faults map[string]fault) error {
	c.faults = faults
	_, err := cutover.Run(context.Background(), c, cutover.Batch{LayoutID: 2, Ranges: []int{0}, IsRollback: c.shardMap.Move.Moved.Contains(0)})
	c.faults = nil
	if cut := c.shardMap.Move.Cut; cut != nil {
		require.NoError(t, cutover.ResolveCut(context.Background(), c, cut.ID))
	}
	return err
}

// requireOneHome checks that exactly the layout that the map names serves the range.
func (c *cluster) requireOneHome(t require.TestingT) {
	require.Empty(t, c.violations)
	require.Nil(t, c.shardMap.Move.Cut)
	for shard, state := range c.fences {
		expected := "closed"
		if (shard == "new") == c.shardMap.Move.Moved.Contains(0) {
			expected = "serving"
		}
		require.Equal(t, expected, state.mode, "shard %s", shard)
	}
}

func TestRun(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		faults            map[string]fault
		isMoved, hasError bool
	}{
		"commits without faults":                {isMoved: true},
		"aborts if a freeze is lost":            {faults: map[string]fault{"freeze b": faultLostRequest}, hasError: true},
		"aborts if one source does not drain":   {faults: map[string]fault{"drain a": faultLostRequest}, hasError: true},
		"aborts if a follower does not advance": {faults: map[string]fault{"advance new": faultLostRequest}, hasError: true},
		"aborts if an owner has thawed":         {faults: map[string]fault{"close b": faultLocalThaw}, hasError: true},
		"yields to an earlier abort":            {faults: map[string]fault{"close a": faultWatchdogAbort}, hasError: true},
		"stays committed if the open fails":     {faults: map[string]fault{"apply new": faultLostRequest}, isMoved: true, hasError: true},
		"ignores an abort after the commitment": {faults: map[string]fault{"apply new": faultWatchdogAbort}, isMoved: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster()
			require.Equal(t, scenario.hasError, c.runCut(t, scenario.faults) != nil)
			require.Equal(t, scenario.isMoved, c.shardMap.Move.Moved.Contains(0))
			c.requireOneHome(t)
		})
	}
}

func TestRun_KeepsOneHomeUnderAnyFaults(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		c := newCluster()
		for range rapid.IntRange(1, 6).Draw(t, "cutCount") {
			faults := map[string]fault{}
			for range rapid.IntRange(0, 3).Draw(t, "faultCount") {
				step := rapid.SampledFrom([]string{"freeze", "drain", "advance", "close", "apply"}).Draw(t, "step")
				faults[step+" "+rapid.SampledFrom([]string{"a", "b", "new"}).Draw(t, "shard")] = fault(rapid.IntRange(1,
					int(faultCount)-1).Draw(t, "fault"))
			}
			_ = c.runCut(t, faults) // A failed cut must be as safe as a successful one.
			c.requireOneHome(t)
		}
		for _, call := range c.delayedCalls {
			_ = call() // A late call is usually refused.
			c.requireOneHome(t)
		}
	})
}

func TestScheduler_ChooseBatchReachesPercent(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rangeShards := rapid.SliceOfN(rapid.IntRange(0, 7), 1, 200).Draw(t, "rangeShards")
		rangeCount := len(rangeShards)
		move := &shardmap.Move{
			Target: &shardmap.Layout{Shards: make([]string, 8), RangeShards: rangeShards, LowerBounds: []keyspace.ID{keyspace.FullInterval.First}},
			Moved:  shardmap.NewRangeSet(rangeCount),
		}
		for bound := 1; bound < rangeCount; bound++ {
			move.Target.LowerBounds = append(move.Target.LowerBounds, keyspace.ID(bound))
		}
		percent := rapid.IntRange(0, 100).Draw(t, "percent")
		var scheduler cutover.Scheduler
		move.Request = &shardmap.Request{Percent: percent}
		for batch := scheduler.ChooseBatch(move, false); len(batch.Ranges) > 0; batch = scheduler.ChooseBatch(move, false) {
			for _, rangeIndex := range batch.Ranges {
				require.False(t, move.Moved.Contains(rangeIndex))
				move.Moved.Add(rangeIndex)
			}
		}
		require.InDelta(t, float64(rangeCount*percent)/100+0.5, move.Moved.CountRanges(), 0.5)
		move.Request.Percent /= 2
		require.Empty(t, scheduler.ChooseBatch(move, false).Ranges)
	})
}
