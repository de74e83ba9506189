package sequence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// FindIntervalEnds returns, for each of shards and by sequence name, the first value of the next shard's interval.
// Only sequences that the application has divided into intervals have one.
func FindIntervalEnds(sequences []shardmap.Sequence, shards []ShardStates) []map[string]int64 {
	hasIntervals, firstValues := map[string]bool{}, map[string][]int64{}
	for _, sequence := range sequences {
		hasIntervals[sequence.Name] = len(sequence.Remainders) == 1
	}
	for _, shard := range shards {
		for _, state := range shard.States {
			firstValues[state.Name] = append(firstValues[state.Name], state.findFirstValue())
		}
	}
	ends := make([]map[string]int64, len(shards))
	for shardIndex, shard := range shards {
		ends[shardIndex] = map[string]int64{}
		for _, state := range shard.States {
			for _, firstValue := range firstValues[state.Name] {
				end, hasEnd := ends[shardIndex][state.Name]
				if hasIntervals[state.Name] && firstValue > state.findFirstValue() && (!hasEnd || firstValue < end) {
					ends[shardIndex][state.Name] = firstValue
				}
			}
		}
	}
	return ends
}

// RecordIntervalEnds stores one element of the result of FindIntervalEnds on its shard. It is idempotent.
func RecordIntervalEnds(ctx context.Context, conn *pgx.Conn, ends map[string]int64) error {
	_, err := conn.Exec(ctx, `INSERT INTO pgrekey.sequence_interval SELECT key::regclass, value::bigint FROM jsonb_each_text($1)
		ON CONFLICT (sequence_oid) DO UPDATE SET end_value = excluded.end_value`, ends)
	if err != nil {
		return fmt.Errorf("record the intervals of the sequences: %w", err)
	}
	return nil
}
