package sequence

import (
	"context"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// Limit lowers the MAXVALUE of a sequence on an attached shard, which leaves the values above it to later layouts.
type Limit struct {
	Name                       string
	MaxValue, OriginalMaxValue int64
	// LowestPosition is the lowest LastValue of the sequence on any shard that has a Limit for it.
	LowestPosition int64
}

// PlanLimits returns the limits of each of shards. A sequence gets one on a shard where
// it can issue most of the unused values, or can reach the START of another shard.
// The warnings name the sequences that a move would still refuse.
func PlanLimits(shards []ShardStates) (_ [][]Limit, warnings []string) {
	limits, shardStates := make([][]Limit, len(shards)), make([]map[string]State, len(shards))
	for index, shard := range shards {
		shardStates[index] = indexStates(shard.States)
	}
	for _, first := range shards[0].States {
		if err := first.checkDefinition(); err != nil {
			warnings = append(warnings, "a move will be refused: "+err.Error())
			continue
		}
		states := make([]shardState, len(shards))
		for index, shard := range shards {
			states[index] = shardState{shardStates[index][first.Name], shard.Shard}
		}
		maxValues, lowestPosition := computeMaxValues(states), int64(math.MaxInt64)
		for index, state := range states {
			if maxValues[index] < state.MaxValue {
				lowestPosition = min(lowestPosition, state.LastValue)
			}
		}
		for index, state := range states {
			if maxValues[index] < state.MaxValue {
				limits[index] = append(limits[index], Limit{first.Name, maxValues[index], state.MaxValue, lowestPosition})
				states[index].MaxValue = maxValues[index]
			}
		}
		if err := checkIntervals(states); err != nil {
			warnings = append(warnings, "a move will be refused: "+err.Error())
		}
	}
	return limits, warnings
}

// computeMaxValues returns the MAXVALUE that each of states must have.
func computeMaxValues(states []shardState) []int64 {
	unused := shardmap.Sequence{NextValue: math.MinInt64, MaxValue: states[0].TypeMaxValue, Increment: states[0].Increment}
	for _, state := range states {
		unused.NextValue = max(unused.NextValue, state.LastValue)
	}
	sharedWidth := computeIntervalWidth(unused, len(states)) * int64(len(states))
	maxValues, isInterleaved := make([]int64, len(states)), areInterleaved(states)
	for index, state := range states {
		maxValues[index] = state.MaxValue
		if sharedWidth > 0 && state.MaxValue > unused.NextValue/2+unused.MaxValue/2 {
			maxValues[index] = unused.NextValue + sharedWidth
		}
		for _, other := range states {
			if start := other.findFirstValue(); start > state.LastValue+1 && !isInterleaved {
				maxValues[index] = min(maxValues[index], start-1)
			}
		}
	}
	return maxValues
}

// RecordLimits stores limits for RemoveLimits on conn, whose schema pgrekey must exist. It must have succeeded on every
// shard before ApplyLimits runs on any, since PlanLimits cannot tell an applied limit from a declared MAXVALUE.
func RecordLimits(ctx context.Context, conn *pgx.Conn, limits []Limit) error {
	script := "CREATE TABLE IF NOT EXISTS pgrekey.original_sequence (name text PRIMARY KEY, max_value bigint NOT NULL, lowest_position bigint NOT NULL)"
	for _, limit := range limits {
		script += fmt.Sprintf("; INSERT INTO pgrekey.original_sequence VALUES (%s, %d, %d) ON CONFLICT DO NOTHING",
			postgres.QuoteLiteral(limit.Name), limit.OriginalMaxValue, limit.LowestPosition)
	}
	return executeLive(ctx, conn, script)
}

// ApplyLimits lowers the MAXVALUE of the sequences on conn.
func ApplyLimits(ctx context.Context, conn *pgx.Conn, limits []Limit) error {
	for _, limit := range limits {
		if err := executeLive(ctx, conn, fmt.Sprintf("ALTER SEQUENCE %s MAXVALUE %d", limit.Name, limit.MaxValue)); err != nil {
			return fmt.Errorf("limit sequence %s: %w", limit.Name, err)
		}
	}
	return nil
}

func executeLive(ctx context.Context, conn *pgx.Conn, script string) error {
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, script)
		return err
	})
}

// RemoveLimits undoes ApplyLimits. It is idempotent. granted is shardmap.Map.Sequences:
// each sequence in it advances past every granted value, by the same multiple of its
// increment on every shard, which keeps interleaved and disjoint sequences so.
func RemoveLimits(ctx context.Context, conn *pgx.Conn, granted []shardmap.Sequence) error {
	var hasLimits bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.original_sequence') IS NOT NULL").Scan(&hasLimits); err != nil || !hasLimits {
		return err
	}
	rows, _ := conn.Query(ctx, "SELECT name, 0, max_value, lowest_position FROM pgrekey.original_sequence WHERE to_regclass(name) IS NOT NULL")
	limits, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Limit])
	if err != nil {
		return err
	}
	for _, limit := range limits {
		var distance int64
		for _, sequence := range granted {
			if sequence.Name == limit.Name && sequence.NextValue > limit.LowestPosition {
				distance = ((sequence.NextValue-limit.LowestPosition)/sequence.Increment + 1) * sequence.Increment
			}
		}
		// ALTER SEQUENCE blocks nextval until the commit, and makes setval transactional.
		err := executeLive(ctx, conn, fmt.Sprintf(`DELETE FROM pgrekey.original_sequence WHERE name = %s; ALTER SEQUENCE %s MAXVALUE %d;
				SELECT setval(%[1]s, last_value + %[4]d, is_called) FROM %[2]s`, postgres.QuoteLiteral(limit.Name), limit.Name, limit.OriginalMaxValue, distance))
		if err != nil {
			return fmt.Errorf("restore MAXVALUE %d of sequence %s and advance it by %d; to keep its limit, delete its row in pgrekey.original_sequence: %w",
				limit.OriginalMaxValue, limit.Name, distance, err)
		}
	}
	return nil
}
