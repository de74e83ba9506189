package assumption

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// exclusionScanner looks up each row's key on all later shards, because the keys of an exclusion constraint have no order and no hash.
type exclusionScanner struct{ conflictFinder }

func (s *exclusionScanner) scanChunk(ctx context.Context, current *position, report reportFunc) (isFinished bool, err error) {
	return heapScan{
		tableName: s.index.Table,
		formatQuery: func(condition string) string {
			return fmt.Sprintf("SELECT %s %s AND num_nulls(VARIADIC %[1]s) = 0", s.index.formatKey(), s.index.formatSource(condition))
		},
		checkKeys: func(keys [][]key) error {
			for _, source := range s.shards.members {
				if err := s.probeLaterShards(ctx, source, keys[source.index], report); err != nil {
					return err
				}
			}
			return nil
		},
	}.scanChunk(ctx, s.shards, current)
}

func (s *exclusionScanner) probeLaterShards(ctx context.Context, source *shard, keys []key, report reportFunc) error {
	conflict := s.index.joinColumns(" AND ", func(columnIndex int, column indexColumn) string {
		return column.formatComparison(column.Operators.Conflict, formatListedValue(columnIndex))
	})
	// OFFSET keeps the planner from reading the whole table in a join.
	query := fmt.Sprintf("SELECT pgrekey_key FROM %s WHERE EXISTS (SELECT %s OFFSET 0)", keyListSource, s.index.formatSource(conflict))
	suspects := make([][]Violation, len(s.shards.members))
	err := s.shards.runOnAll(ctx, func(ctx context.Context, other *shard) error {
		if other.index <= source.index || len(keys) == 0 {
			return nil
		}
		return other.runScanQuery(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
			rows, _ := tx.Query(ctx, query, keys)
			suspects[other.index], err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (Violation, error) {
				values, err := pgx.RowTo[key](row)
				return Violation{Shards: [2]string{source.name, other.name}, Key: values}, err
			})
			return err
		})
	})
	for _, suspect := range slices.Concat(suspects...) {
		if err == nil {
			err = report(suspect)
		}
	}
	return err
}
