// Package keycompare compares the stored values of a generated key across shards.
package keycompare

import (
	"bytes"
	"container/heap"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// queryMode returns bytea in binary format, whatever the connection's default mode is.
const queryMode = pgx.QueryExecModeDescribeExec

// keyPageRowCount is the number of keys that one query reads in the order of their index.
const keyPageRowCount = 20000

// keyQuery returns the sort prefix, the text and the first column of each key of an index, ordered by the first two.
type keyQuery struct {
	firstPageSQL string
	// nextPageSQL continues after the first column $1. It is empty if firstPageSQL returns every key.
	nextPageSQL string
}

// sortPrefixFormats convert a value to bytes that have the order of its type.
var sortPrefixFormats = map[keyspace.Type]string{
	keyspace.TypeInteger: "int8send(%s::bigint # (1::bigint << 63))",
	keyspace.TypeUUID:    "uuid_send(%s)",
}

func buildKeyQuery(table *catalog.Table, index *catalog.UniqueIndex) keyQuery {
	const template = `SELECT * FROM (SELECT %s, convert_to(ROW(%s)::text, 'UTF8'), %s::text FROM ONLY %s WHERE %s %s) AS page ORDER BY 1, 2`
	formatPage := func(sortPrefix, firstColumn, suffix string) string {
		return fmt.Sprintf(template, sortPrefix, index.FormatExpressionList(), firstColumn,
			table.FormatName(), index.FormatConflictScope(), suffix)
	}
	column := table.FindColumn(index.Columns[0])
	name, prefixFormat := sqltext.QuoteIdentifier(column.Name), sortPrefixFormats[column.KeyType]
	isLeading := index.Expressions[0] == name || index.Expressions[0] == column.Name
	if !isLeading || prefixFormat == "" || index.NullsNotDistinct {
		return keyQuery{firstPageSQL: formatPage("''::bytea", "''", "")}
	}
	sortPrefix := fmt.Sprintf(prefixFormat, name)
	limit := fmt.Sprintf("ORDER BY %s.%s FETCH FIRST %d ROWS WITH TIES", table.FormatName(), name, keyPageRowCount)
	return keyQuery{
		firstPageSQL: formatPage(sortPrefix, name, limit),
		nextPageSQL:  formatPage(sortPrefix, name, fmt.Sprintf("AND %s > $1::text::%s %s", name, column.TypeName, limit)),
	}
}

// keyCursor reads the keys of one shard in ascending order of sortKey.
type keyCursor struct {
	keyQuery
	shard string
	conn  *pgx.Conn
	rows  pgx.Rows
	// sortKey is the sort prefix and the text of the current key, and value is its text.
	sortKey, value, firstColumn []byte
}

// readKey advances to the next key, and reports whether there is one.
func (c *keyCursor) readKey(ctx context.Context) (bool, error) {
	if !c.rows.Next() {
		if c.rows.Err() != nil || c.nextPageSQL == "" || c.rows.CommandTag().RowsAffected() < keyPageRowCount {
			return false, c.rows.Err()
		}
		c.rows, _ = c.conn.Query(ctx, c.nextPageSQL, queryMode, string(c.firstColumn)) // rows.Err returns the error.
		return c.readKey(ctx)
	}
	values := c.rows.RawValues()
	c.sortKey, c.firstColumn = append(append(c.sortKey[:0], values[0]...), values[1]...), append(c.firstColumn[:0], values[2]...)
	c.value = c.sortKey[len(values[0]):]
	return true, nil
}

// keyCursors implements heap.Interface.
type keyCursors []*keyCursor

func (k *keyCursors) Len() int           { return len(*k) }
func (k *keyCursors) Less(i, j int) bool { return bytes.Compare((*k)[i].sortKey, (*k)[j].sortKey) < 0 }
func (k *keyCursors) Swap(i, j int)      { (*k)[i], (*k)[j] = (*k)[j], (*k)[i] }
func (k *keyCursors) Push(cursor any)    { *k = append(*k, cursor.(*keyCursor)) }

func (k *keyCursors) Pop() any {
	last := (*k)[len(*k)-1]
	*k = (*k)[:len(*k)-1]
	return last
}

// Duplicate is the text of a key, and two shards that have it.
type Duplicate struct {
	Value  string
	Shards [2]string
}

// FindDuplicate returns the lowest key of index, a generated key of table, that two of shards have, or nil. conns is by shard index.
// It merges the sorted keys of all shards, so its memory does not grow with the table.
func FindDuplicate(
	ctx context.Context, shards []string, conns []*pgx.Conn, table *catalog.Table, index *catalog.UniqueIndex,
) (*Duplicate, error) {
	cursors, query := make(keyCursors, len(shards)), buildKeyQuery(table, index)
	for shardIndex, shard := range shards {
		cursors[shardIndex] = &keyCursor{keyQuery: query, shard: shard, conn: conns[shardIndex]}
	}
	return mergeCursors(ctx, cursors)
}

// mergeCursors returns the lowest key that two of cursors have, or nil.
func mergeCursors(ctx context.Context, cursors keyCursors) (*Duplicate, error) {
	for _, cursor := range cursors {
		cursor.rows, _ = cursor.conn.Query(ctx, cursor.firstPageSQL, queryMode) // rows.Err returns the error.
		defer func() { cursor.rows.Close() }()
	}
	var open keyCursors
	var previousKey []byte
	var previousShard string
	for advanced := cursors; ; {
		for _, cursor := range advanced {
			if hasKey, err := cursor.readKey(ctx); err != nil {
				return nil, fmt.Errorf("shard %s: %w", cursor.shard, err)
			} else if hasKey {
				heap.Push(&open, cursor)
			}
		}
		if len(open) == 0 {
			return nil, nil
		}
		lowest := heap.Pop(&open).(*keyCursor)
		if bytes.Equal(lowest.sortKey, previousKey) {
			return &Duplicate{Value: string(lowest.value), Shards: [2]string{previousShard, lowest.shard}}, nil
		}
		previousKey, previousShard, advanced = append(previousKey[:0], lowest.sortKey...), lowest.shard, keyCursors{lowest}
	}
}
