package shardconn

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// SplitByKey divides the rows of condition into the conditions of the first rowCount by primary key, and of the others.
// condition is "true" or an earlier remainder. remainder is empty if there are no others, or the table has no key that it can order.
func (r *Reader) SplitByKey(ctx context.Context, table *catalog.Table, condition string, rowCount int64,
) (chunk, remainder string, err error) {
	// The operators of other types need not be in the search path.
	if table.IsKeyless() || slices.ContainsFunc(table.PrimaryKey, func(name string) bool {
		return table.FindColumn(name).BuiltInTypeOID == 0 && table.FindColumn(name).KeyType == ""
	}) {
		return condition, "", nil
	}
	var literals []string
	for _, name := range table.PrimaryKey {
		literals = append(literals, "quote_literal("+sqltext.QuoteIdentifier(name)+")")
	}
	key := sqltext.FormatColumnList("", table.PrimaryKey)
	query := fmt.Sprintf("SELECT min(concat_ws(', ', %s)) FROM (SELECT %s FROM %s WHERE %s ORDER BY %[2]s OFFSET %[5]d LIMIT 1) AS bound",
		strings.Join(literals, ", "), key, table.FormatName(), condition, rowCount)
	var bound *string
	err = r.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, query).Scan(&bound) })
	if err != nil || bound == nil {
		return condition, "", err
	}
	return fmt.Sprintf("%s AND (%s) < (%s)", condition, key, *bound), fmt.Sprintf("(%s) >= (%s)", key, *bound), nil
}
