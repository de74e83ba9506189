package workflow

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// neighborPageCount bounds the pages that LocateTenant reads on one shard.
	neighborPageCount = 8192
	// maxNeighborCount bounds the distinct values that it reads from one table of one shard.
	maxNeighborCount = 1000
	// dataExceptionClass is the SQLSTATE class of invalid input for a type.
	dataExceptionClass = "22"
)

// TenantLocation is where one value of the first key column is in the target layout.
type TenantLocation struct {
	Column string             `json:"column"`
	Value  string             `json:"value"`
	Span   shardmap.RangeSpan `json:"span"`
	Shards []string           `json:"shards"`
	// IsSearched is false until the copy has finished. The fields below are then unset.
	IsSearched bool `json:"is_searched"`
	HasRows    bool `json:"has_rows"`
	// Neighbors has the other values with rows in Span. It may lack some if IsSampled.
	Neighbors []string `json:"neighbors"`
	IsSampled bool     `json:"is_sampled"`
}

// LocateTenant returns the ranges that can have rows whose first key column is value, which is in PostgreSQL's text format.
func (w *Workflow) LocateTenant(ctx context.Context, value string) (*TenantLocation, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	move := state.Map.Move
	if move == nil {
		return nil, errNoMove
	}
	d := &driver{Workflow: w}
	defer d.connections.CloseConnections(ctx)
	ids, err := d.computeTenantInterval(ctx, state.Map, move.Target, value)
	if err != nil {
		return nil, err
	}
	ranges := move.Target.ListRanges(ids)
	if move.Target.ListShards(ranges) == nil {
		return nil, newRefusalError("the running move does not take the rows of tenant %q", value)
	}
	location := &TenantLocation{
		Column: move.Target.KeyColumns[0], Value: value, Span: shardmap.RangeSpan{First: ranges[0], Count: len(ranges)},
		Shards: move.Target.ListShards(ranges), IsSearched: move.Phase == shardmap.PhaseStreaming, Neighbors: []string{},
	}
	if location.IsSearched {
		err = d.searchRanges(ctx, move.Target, location, ids, location.Shards, d.runOnReaders)
	}
	// Standbys and followers lag, so only the owners can prove that the value has no row.
	if err == nil && location.IsSearched && !location.HasRows && !location.IsSampled {
		err = d.searchRanges(ctx, move.Target, location, ids, slices.Concat(state.Map.ListSources(), location.Shards), d.runOnRestrictedPrimaries)
	}
	return location, err
}

// computeTenantInterval lets a server parse value, so that every notation of a value has the same ids.
func (d *driver) computeTenantInterval(ctx context.Context, shardMap *shardmap.Map, layout *shardmap.Layout, value string,
) (ids keyspace.Interval, _ error) {
	var key keyspace.Key
	for _, tableKey := range layout.TableKeys {
		if len(tableKey.Columns) > len(key.Columns) { // A shorter key has only the first of the value's ids.
			key = tableKey
		}
	}
	if len(key.Columns) == 0 {
		return ids, newRefusalError("no table has the key column %q", layout.KeyColumns[0])
	}
	column := key.Columns[0]
	err := d.runOnPrimary(ctx, shardMap.Current.Shards[0], func(ctx context.Context, conn *pgx.Conn, _ string) error {
		result := conn.PgConn().ExecParams(ctx, "SELECT $1::"+formatKeyType(column.Type), [][]byte{[]byte(value)},
			nil, nil, []int16{pgx.BinaryFormatCode}).Read()
		if result.Err != nil {
			return result.Err
		}
		hash, err := column.HashBinary(result.Rows[0][0])
		ids = key.ComputeInterval([]uint64{hash})
		return err
	})
	if strings.HasPrefix(postgres.GetSQLState(err), dataExceptionClass) {
		return ids, newRefusalError("tenant %q is not a value of the key column %q: %w", value, layout.KeyColumns[0], err)
	}
	return ids, err
}

// formatKeyType returns the widest SQL type of a family.
func formatKeyType(keyType keyspace.Type) string {
	switch keyType {
	case keyspace.TypeInteger:
		return "bigint"
	case keyspace.TypeCharacter:
		return "bpchar"
	default:
		return string(keyType)
	}
}

// searchRanges sets the fields of location that describe rows, from shards. The new shards have the rows in either role.
func (d *driver) searchRanges(ctx context.Context, target *shardmap.Layout, location *TenantLocation, tenantIDs keyspace.Interval,
	shards []string, runOnShards func(context.Context, []string, shardFunc) error,
) error {
	spanIDs := keyspace.Interval{
		First: target.GetInterval(location.Span.First).First, Last: target.GetInterval(location.Span.First + location.Span.Count - 1).Last,
	}
	neighbors := map[string]bool{}
	var mutex sync.Mutex
	err := runOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		tables, pageFraction, err := listSearchedTables(ctx, conn, target)
		if err != nil {
			return err
		}
		for _, table := range tables {
			key := target.TableKeys[table]
			var value string
			var isTenant bool
			rows, _ := conn.Query(ctx, fmt.Sprintf(`SELECT DISTINCT coalesce(%s::text, 'NULL'), %s BETWEEN $1 AND $2 FROM %s TABLESAMPLE SYSTEM ($5)
				WHERE %[2]s BETWEEN $3 AND $4 ORDER BY 2 DESC LIMIT $6`, pgx.Identifier{key.Columns[0].Name}.Sanitize(),
				key.FormatIDExpression(""), table),
				tenantIDs.First, tenantIDs.Last, spanIDs.First, spanIDs.Last, 100*pageFraction, maxNeighborCount)
			tag, err := pgx.ForEachRow(rows, []any{&value, &isTenant}, func() error {
				mutex.Lock()
				defer mutex.Unlock()
				if location.HasRows = location.HasRows || isTenant; !isTenant {
					neighbors[value] = true
				}
				return nil
			})
			if err != nil {
				return fmt.Errorf("search table %s: %w", table, err)
			}
			mutex.Lock()
			location.IsSampled = location.IsSampled || pageFraction < 1 || tag.RowsAffected() == maxNeighborCount
			mutex.Unlock()
		}
		return nil
	})
	location.Neighbors = append([]string{}, slices.Sorted(maps.Keys(neighbors))...)
	return err
}

func (d *driver) runOnRestrictedPrimaries(ctx context.Context, shards []string, run shardFunc) error {
	return d.runOnPrimaries(ctx, shards, runRestricted(run))
}

// listSearchedTables returns the tables with a key column and with pages, and the fraction of their pages to read.
func listSearchedTables(ctx context.Context, conn *pgx.Conn, target *shardmap.Layout) (tables []string, pageFraction float64, err error) {
	keyedTables := slices.DeleteFunc(slices.Collect(maps.Keys(target.TableKeys)), func(table string) bool {
		return len(target.TableKeys[table].Columns) == 0
	})
	err = conn.QueryRow(ctx, `SELECT array_agg(name), least(1, $2::float8 * current_setting('block_size')::float8 / sum(byte_count)::float8)
		FROM unnest($1::text[]) AS name, pg_relation_size(name::regclass) AS byte_count WHERE byte_count > 0`,
		keyedTables, neighborPageCount).Scan(&tables, &pageFraction)
	return tables, pageFraction, err
}
