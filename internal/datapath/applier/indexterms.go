package applier

import (
	"context"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

// indexedColumnsQuery returns the columns of table $1 that an index can compare with the default equality of their type.
const indexedColumnsQuery = `SELECT ARRAY(SELECT DISTINCT attname::text
	FROM pg_index, unnest(indkey::smallint[], indclass::oid[]) AS index_key (column_number, class_oid), pg_opclass, pg_am, pg_attribute
	WHERE indrelid = $1::text::regclass AND (attrelid, attnum) = (indrelid, column_number) AND pg_opclass.oid = class_oid AND opcdefault
		AND pg_am.oid = opcmethod AND (amname = 'btree' OR amname = 'hash' AND opcnamespace = 'pg_catalog'::regnamespace))`

// chooseIndexTerms returns rowStatement.indexTerms for the row of a keyless table with values.
// One statement for both NULL and other values would read every NULL of the index for each row.
func (s *session) chooseIndexTerms(ctx context.Context, table *change.Table, values []change.Value) (string, error) {
	names, isKnown := s.indexedColumns[table]
	if !isKnown {
		if err := s.conn.QueryRow(ctx, indexedColumnsQuery, table.QuotedName).Scan(&names); err != nil {
			return "", fmt.Errorf("read the indexes of table %s: %w", table.QuotedName, err)
		}
		s.indexedColumns[table] = names
	}
	terms := make([]byte, len(values))
	for _, name := range names {
		if columnIndex := table.FindColumnIndex(name); columnIndex >= 0 && values[columnIndex].Data == nil {
			terms[columnIndex] = change.TermIsNull
		} else if columnIndex >= 0 {
			terms[columnIndex] = change.TermEquals
		}
	}
	return string(terms), nil
}
