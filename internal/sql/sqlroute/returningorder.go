package sqlroute

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ORMs rely on RETURNING having the order of VALUES. If a shard can skip a row of a split INSERT, its results do not show
// which. So each row stores its index in a setting, which RETURNING reads: PostgreSQL evaluates, inserts and returns
// one row at a time. See journal/decisions/returning-order.md.

const (
	setRowIndexFormat = "CASE WHEN pg_catalog.set_config('pgrekey.row_index','%d',true) IS NULL THEN %s ELSE %s END"
	rowIndexColumnSQL = ", pg_catalog.current_setting('pgrekey.row_index')"
	// maxIndexedRowCount bounds the text that setRowIndexFormat adds to a statement, at about 25 MB.
	maxIndexedRowCount = 200_000
)

var (
	errIndexedRowLimit = &Error{
		Code:    codeLimitExceeded,
		Message: fmt.Sprintf("an INSERT with RETURNING that can skip rows on several shards has more than %d rows", maxIndexedRowCount),
		Hint:    "Divide it into several statements. They can share one transaction.",
	}
	errRowWithoutKey = newRefusal("Give each row a value for the shard key.",
		"RETURNING for rows that have no key value and can be skipped is not supported in a statement that uses several shards")
)

// listSkippableColumns returns the inserted columns if insert has RETURNING and can skip a row, and otherwise nil.
func (a *analyzer) listSkippableColumns(insert *pg.InsertStmt, hasHint bool) []string {
	hasInsertCode := func(table *catalog.Table) bool {
		return table.HasInsertCode && table.GetRootName() == a.writtenTable.GetRootName()
	}
	conflict := insert.OnConflictClause
	skipsConflicts := conflict.GetAction() == pg.OnConflictAction_ONCONFLICT_NOTHING || conflict.GetWhereClause() != nil || hasHint
	if len(insert.ReturningList) == 0 || !skipsConflicts && a.schema.listTables(hasInsertCode) == nil {
		return nil
	}
	names, _ := listInsertedColumns(insert, a.writtenTable)
	return names
}

// addRowIndexes makes each Target return the index of each row among its own, if the order of the rows depends on it.
func (q *query) addRowIndexes(shardMap *shardmap.Map, route *Route) (err *Error) {
	if q.skippableColumns == nil || slices.IsSorted(route.RowTargets) {
		return nil
	} else if len(route.RowTargets) > maxIndexedRowCount {
		return errIndexedRowLimit
	}
	reference, keyColumns := &q.references[0], make([]*catalog.Column, len(q.skippableColumns))
	for _, layout := range listOwningLayouts(shardMap) {
		for _, column := range layout.TableKeys[reference.tableName].Columns {
			if index := slices.Index(q.skippableColumns, column.Name); index >= 0 {
				keyColumns[index] = reference.table.FindColumn(column.Name)
			}
		}
	}
	route.HiddenColumnCount = 1
	for index := 0; err == nil && index < len(route.Targets); index++ {
		route.Targets[index].SQL, err = formatIndexedInsert(route.Targets[index].SQL, keyColumns)
	}
	return err
}

// formatIndexedInsert rewrites sql for addRowIndexes. keyColumns has, for each inserted column, its key column or nil.
func formatIndexedInsert(sql string, keyColumns []*catalog.Column) (string, *Error) {
	var indexed strings.Builder
	copiedLength := 0
	for scanner, rowIndex := newRowScanner(sql), 0; scanner.scanRow(); rowIndex++ {
		values := splitValuesRow(sql[scanner.span.start:scanner.span.end])
		if len(values) < len(keyColumns) || !wrapFirstKey(values, keyColumns, rowIndex) {
			return "", errRowWithoutKey
		}
		indexed.WriteString(sql[copiedLength:scanner.span.start] + "(" + strings.Join(values, ",") + ")")
		copiedLength = scanner.span.end
	}
	tokens, end := lexer{sql: sql[copiedLength:]}, 0
	for current := tokens.readToken(); current.kind != tokenEnd && !current.isSymbol(";"); current = tokens.readToken() {
		end = tokens.offset
	}
	indexed.WriteString(tokens.sql[:end] + rowIndexColumnSQL + tokens.sql[end:])
	return indexed.String(), nil
}

// wrapFirstKey reports whether values has a key. The typed NULL gives an untyped value the key's type, and keeps assignment casts.
func wrapFirstKey(values []string, keyColumns []*catalog.Column, rowIndex int) bool {
	for index, column := range keyColumns {
		value := values[index]
		if column == nil || isDefaultKeyword(value) {
			continue
		}
		if column.KeyType == keyspace.TypeText || column.KeyType == keyspace.TypeCharacter { // Unlike CASE, they accept any type.
			value = formatKeyCast(value, column)
		}
		values[index] = fmt.Sprintf(setRowIndexFormat, rowIndex, formatKeyCast("NULL", column), value)
		return true
	}
	return false
}

// interleavedSource is the result of one part of a split INSERT.
type interleavedSource struct {
	RowSource

	// row is the current row, or nil after the last one. It is outdated unless isRead is true.
	row    [][]byte
	isRead bool
	// rowIndex is the index of row among the part's VALUES, if that is known. passedCount is the number of those that precede the next row.
	rowIndex, passedCount int
}

// interleavedReader returns the RETURNING rows of a split INSERT in the order of VALUES.
type interleavedReader struct {
	sources []interleavedSource
	// order has the source of each remaining row of VALUES.
	order []int
	// hasRowIndexes is true if the last column of each source is that of addRowIndexes.
	hasRowIndexes bool
}

func newInterleavedReader(sources []RowSource, rowTargets []int, hasRowIndexes bool) *interleavedReader {
	r := &interleavedReader{order: rowTargets, hasRowIndexes: hasRowIndexes}
	for _, source := range sources {
		r.sources = append(r.sources, interleavedSource{RowSource: source})
	}
	return r
}

func (s *interleavedSource) readCurrentRow(hasRowIndex bool) (err error) {
	if s.isRead {
		return nil
	}
	s.isRead = true
	s.row, err = s.ReadRow()
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil || !hasRowIndex {
		return err
	}
	s.rowIndex, err = strconv.Atoi(string(s.row[len(s.row)-1]))
	if err != nil {
		return errMalformedRow
	}
	s.row = s.row[:len(s.row)-1]
	return nil
}

// ReadRow implements RowSource.
func (r *interleavedReader) ReadRow() ([][]byte, error) {
	for index := range r.sources {
		if err := r.sources[index].readCurrentRow(r.hasRowIndexes); err != nil {
			return nil, err
		}
	}
	source := r.selectSource()
	if source == nil {
		return nil, io.EOF
	}
	source.isRead = false
	return source.row, nil
}

// selectSource returns the source of the next row, or nil.
func (r *interleavedReader) selectSource() *interleavedSource {
	for len(r.order) > 0 {
		source := &r.sources[r.order[0]]
		r.order = r.order[1:]
		source.passedCount++
		if source.row != nil && source.rowIndex < source.passedCount {
			return source
		}
	}
	for index := range r.sources { // A rule can return more rows than VALUES has.
		if r.sources[index].row != nil {
			return &r.sources[index]
		}
	}
	return nil
}
