package upgrade

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// releaseIntervals lets a new shard that has never owned a range begin near the values of the old ones.
// Every other shard keeps its intervals until the next cut, or until one of them is almost used up.
func releaseIntervals(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, sourceLimits sequence.Limits) error {
	if !hasFirstFormat(shardMap) || shardMap.Current.HasShard(shard) || shardMap.Move.EverMoved.CountRanges() > 0 {
		return nil
	}
	return sequence.ReleaseIntervals(ctx, conn, shardMap.Sequences, sourceLimits)
}

// readableSequencesQuery omits the sequences of other tools, which can have been created since the attachment.
const readableSequencesQuery = `SELECT formatted_name FROM application_relation WHERE CASE WHEN relkind = 'S'
	THEN has_schema_privilege(nspname, 'USAGE') AND has_sequence_privilege(oid, 'SELECT') END`

// ReadSequences returns the converted Sequences of the map of cluster. It first advances them past the values that applications supplied.
func ReadSequences(ctx context.Context, cluster *sequence.Cluster) ([]shardmap.Sequence, error) {
	if !hasFirstFormat(cluster.Map) {
		return cluster.Map.Sequences, nil
	} else if cluster.Map.IsDetached {
		return nil, nil
	}
	names := cluster.Map.GetServingLayout().Shards
	shards := make([]sequence.ShardStates, len(names))
	err := cluster.RunOnPrimaries(ctx, names, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) error {
			sequenceNames, err := introspect.QueryCatalog(ctx, restricted, readableSequencesQuery, pgx.RowTo[string])
			var states []sequence.State
			if err == nil && len(sequenceNames) > 0 {
				states, err = sequence.ReadStates(ctx, restricted, sequenceNames...)
			}
			shards[slices.Index(names, shard)] = sequence.ShardStates{Shard: shard, States: states}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	upgraded := sequence.UpgradeRecords(cluster.Map, shards)
	if move := cluster.Map.Move; len(cluster.Map.Sequences) == 0 ||
		cluster.Map.Current.UsesExistingFunction() && (move == nil || move.EverMoved.CountRanges() == 0) {
		if err := readDeclaredMaxValues(ctx, cluster, upgraded.Sequences); err != nil {
			return nil, err
		}
	}
	for _, problem := range upgraded.Errors {
		slog.Warn("the next move will be refused", "error", problem.Error())
	}
	return upgraded.Sequences, skipStoredValues(ctx, *cluster, upgraded.Sequences)
}

// readDeclaredMaxValues lowers the MaxValue of the sequences of an attachment to the one that all shards have declared.
func readDeclaredMaxValues(ctx context.Context, cluster *sequence.Cluster, sequences []shardmap.Sequence) error {
	const query = "SELECT formatted_name, max_value FROM pgrekey.declared_sequence JOIN application_relation ON oid = seqrelid"
	var mutex sync.Mutex
	maxValues := map[string][]int64{}
	err := cluster.RunOnPrimaries(ctx, cluster.Map.GetServingLayout().Shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := introspect.QueryCatalog(ctx, conn, query, func(row pgx.CollectableRow) (name string, _ error) {
			var maxValue int64
			err := row.Scan(&name, &maxValue)
			mutex.Lock()
			defer mutex.Unlock()
			maxValues[name] = append(maxValues[name], maxValue)
			return name, err
		})
		return err
	})
	for index := range sequences {
		// Unequal values are the ends of the shards' intervals, and no limit of the application.
		// An aborted move can have issued values above the limit, which then cannot return.
		values := slices.Compact(maxValues[sequences[index].Name])
		if len(values) == 1 && (len(cluster.Map.Sequences) == 0 || sequences[index].NextValue <= values[0]) {
			sequences[index].MaxValue = min(sequences[index].MaxValue, values[0])
		}
	}
	return err
}

// skipStoredValues is needed because the routers of release 0.1.0 advanced no sequence. A move's first cut does the same for its new shards.
func skipStoredValues(ctx context.Context, cluster sequence.Cluster, sequences []shardmap.Sequence) error {
	cluster.Map = new(*cluster.Map)
	cluster.Map.Sequences = sequences
	shards := cluster.Map.GetServingLayout().Shards
	if move := cluster.Map.Move; move.IsFencedByRange() && move.HasMovedRanges() {
		shards = slices.Concat(cluster.Map.Current.Shards, move.Target.Shards)
	}
	if len(shards) == 1 { // The shard's own indexes refuse a duplicate.
		return nil
	}
	return cluster.SkipStoredValues(ctx, shards)
}
