package sequence

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// listSkipLimits returns, by sequence name and shard index, the highest stored
// value that the shard is advanced past. A higher one is another shard's, or would waste the rest of its values.
func listSkipLimits(sequences []shardmap.Sequence, all []shardPositions) map[string][]int64 {
	shards := make([]ShardStates, len(all))
	for shardIndex, positions := range all {
		for _, state := range positions {
			shards[shardIndex].States = append(shards[shardIndex].States, *state)
		}
	}
	limits, intervalEnds := map[string][]int64{}, FindIntervalEnds(sequences, shards)
	for _, sequence := range sequences {
		for shardIndex, state := range listStates(all, &sequence) {
			end, limit := state.MaxValue, ComputeFirstSentinel(sequence.TypeMaxValue)-1
			if intervalEnd, hasEnd := intervalEnds[shardIndex][sequence.Name]; hasEnd && state.Stage == StageInherited {
				end = min(end, intervalEnd-1)
			}
			if end < sequence.TypeMaxValue {
				limit = end - (end/16 - state.LastValue/16)
			}
			limits[sequence.Name] = append(limits[sequence.Name], limit)
		}
	}
	return limits
}

// ComputeFirstSentinel returns the start of the last sixteenth of an integer type. No sequence skips a supplied value from there on.
func ComputeFirstSentinel(typeMaxValue int64) int64 { return typeMaxValue / 16 * 15 }

// SkipStoredValues keeps each of shards from issuing a value that any of them stores. Routers do that only for the values that they check.
func (c *Cluster) SkipStoredValues(ctx context.Context, shards []string) error {
	if len(c.Map.Sequences) == 0 {
		return nil
	}
	all, err := c.readAllPositions(ctx, shards)
	if err != nil {
		return err
	}
	bounds, err := c.readStoredBounds(ctx, shards, listSkipLimits(c.Map.Sequences, all))
	if err != nil {
		return fmt.Errorf("read the stored values of the sequences: %w", err)
	}
	return c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		shardIndex := slices.Index(shards, shard)
		for name, bound := range bounds[shardIndex] {
			// The position itself must reach the bound, because the followers of a cut continue from the owners' positions.
			if state := all[shardIndex][name]; state != nil && isInterleaved(state) && bound < state.MaxValue-2*state.Stride {
				bounds[shardIndex][name] = bound + state.Stride - 1
			}
		}
		return c.advanceShard(ctx, conn, bounds[shardIndex])
	})
}

// readStoredBounds returns, by shard index, the highest values on all shards up to that shard's element of limits.
func (c *Cluster) readStoredBounds(ctx context.Context, shards []string, limits map[string][]int64) ([]Bounds, error) {
	var mutex sync.Mutex
	bounds := make([]Bounds, len(shards))
	for shardIndex := range bounds {
		bounds[shardIndex] = Bounds{}
	}
	addValues := func(name string, values []*int64) {
		mutex.Lock()
		defer mutex.Unlock()
		for shardIndex, value := range values {
			if highest, isKnown := bounds[shardIndex][name]; value != nil && (!isKnown || *value > highest) {
				bounds[shardIndex][name] = *value
			}
		}
	}
	return bounds, c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return postgres.RunRestricted(ctx, conn, func(conn *pgx.Conn) error { return readStoredValues(ctx, conn, limits, addValues) })
	})
}

// readStoredValues calls addValues for each sequence with the shard's highest stored value, or nil, up to each of its limits.
func readStoredValues(ctx context.Context, conn *pgx.Conn, limits map[string][]int64, addValues func(string, []*int64)) error {
	states, err := readDefinitions(ctx, conn)
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, state := range states {
		query := "SELECT ARRAY(SELECT " + state.maximumSQL + " FROM unnest($1::bigint[]) AS pgrekey_limit)"
		batch.Queue(query, limits[state.Name]).QueryRow(func(row pgx.Row) error {
			var values []*int64
			err := row.Scan(&values)
			addValues(state.Name, values)
			return err
		})
	}
	return conn.SendBatch(ctx, batch).Close()
}
