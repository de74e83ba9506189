package sequence

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// FormatInitialScripts returns the administrator's statements that give each of
// shardCount shards its class of sequences, which no client has used yet.
func FormatInitialScripts(sequences []shardmap.Sequence, shardCount int) ([]string, error) {
	statements := make([][]string, shardCount)
	for _, sequence := range sequences {
		if countShardValues(&sequence, shardCount) < minValueCount {
			return nil, newExhaustedError(&sequence, shardCount)
		}
		relation := sqltext.QuoteLiteral(sequence.Name) + "::regclass"
		planner := &allocator{rootCount: len(sequence.Remainders), depths: chooseEqualDepths(&sequence, shardCount)}
		for shardIndex, allocated := range planner.planRound() {
			initial := assignment{stage: StageInterleaved, lowestValue: sequence.NextValue, stride: sequence.Increment << allocated.depth}
			// The first shard issues NextValue.
			initial.remainder = computeRemainder(sequence.NextValue+allocated.offset*sequence.Increment, initial.stride)
			// A dropped sequence can have had the same OID.
			statements[shardIndex] = append(statements[shardIndex], "DELETE FROM pgrekey.altered_sequence WHERE relation = "+relation,
				initial.formatStatement(relation), "UPDATE pgrekey.altered_sequence SET original_value = NULL WHERE relation = "+relation)
		}
	}
	scripts := make([]string, shardCount)
	for shardIndex := range scripts {
		scripts[shardIndex] = strings.Join(statements[shardIndex], ";\n")
	}
	return scripts, nil
}

// InterleaveCreated gives every shard a class of the sequences that one transaction has created on all of them.
// shards has the same sequences for each shard. It returns the records for the map, and each shard's statements.
func InterleaveCreated(shards [][]State) (sequences []shardmap.Sequence, scripts []string, err error) {
	for _, states := range shards {
		for index, state := range states {
			if err := state.checkDefinition(); err != nil {
				return nil, nil, *err
			}
			if state.IsCalled && len(shards) > 1 {
				return nil, nil, Error{
					Reason: "sequence " + state.Name + " has filled existing rows, with the same values on every shard",
					Remedy: "add the column without a default, then set its default and update the rows",
				}
			}
			if index == len(sequences) {
				sequences = append(sequences, state.buildRecord())
			}
			sequences[index].NextValue = max(sequences[index].NextValue, state.buildRecord().NextValue)
		}
	}
	scripts, err = FormatInitialScripts(sequences, len(shards))
	return sequences, scripts, err
}

// MarkCopied records that the sequences on the new shard of conn have the definitions of an old shard, but not its classes.
// It is idempotent.
func MarkCopied(ctx context.Context, conn *pgx.Conn, sequences []shardmap.Sequence) error {
	increments := map[string]int64{}
	for _, sequence := range sequences {
		increments[sequence.Name] = sequence.Increment
	}
	_, err := conn.Exec(ctx, `INSERT INTO pgrekey.altered_sequence SELECT seqrelid, $2, value::bigint, seqmax, seqstart, seqincrement, seqmax
		FROM jsonb_each_text($1) JOIN pg_sequence ON seqrelid = to_regclass(key) ON CONFLICT DO NOTHING`, increments, StageUnassigned)
	if err != nil {
		return fmt.Errorf("record the copied sequences: %w", err)
	}
	return nil
}

// Limits has the options MINVALUE, MAXVALUE and START of the sequences of one shard, by name.
type Limits map[string]string

// ReadLimits returns the Limits of sequences on the shard of conn, in any format version.
func ReadLimits(ctx context.Context, conn *pgx.Conn, sequences []shardmap.Sequence) (limits Limits, err error) {
	names := make([]string, len(sequences))
	for index, sequence := range sequences {
		names[index] = sequence.Name
	}
	err = conn.QueryRow(ctx, `SELECT jsonb_object_agg(name, format('MINVALUE %s MAXVALUE %s START %s', seqmin, seqmax, seqstart))
		FROM unnest($1::text[]) AS name JOIN pg_sequence ON seqrelid = to_regclass(name)`, names).Scan(&limits)
	return limits, err
}

// ReleaseIntervals is MarkCopied for a new shard that has not used the intervals that format version 1 gave it.
// It replaces them with sourceLimits, those of the old shard whose schema it has copied.
func ReleaseIntervals(ctx context.Context, conn *pgx.Conn, sequences []shardmap.Sequence, sourceLimits Limits) error {
	for name, options := range sourceLimits {
		if _, err := conn.Exec(ctx, "ALTER SEQUENCE IF EXISTS "+name+" "+options+" RESTART"); err != nil {
			return err
		}
	}
	return MarkCopied(ctx, conn, sequences)
}
