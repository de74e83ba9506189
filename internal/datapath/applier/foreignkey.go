package applier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

const (
	codeForeignKeyViolation = "23503"
	violationPollInterval   = 250 * time.Millisecond
	// validationDelayFactor is the ratio of consecutive delays, and the least ratio of a delay to the validation's duration.
	validationDelayFactor = 4
)

// foreignKeyViolation replaces the repetitions of a failed validation, which scans two tables, with reads of one violating row.
// The zero value is no violation.
type foreignKeyViolation struct {
	// query tells whether the row with the text values of key still violates the constraint. It is empty if no row is known.
	query string
	key   []string
	// At retryTime the validation is repeated in any case, since query only approximates the constraint.
	retryTime time.Time
	delay     time.Duration
}

// postponeValidation follows a validation that has failed after duration.
func (v *foreignKeyViolation) postponeValidation(now time.Time, duration time.Duration) {
	delay := validationDelayFactor * max(v.delay, duration, violationPollInterval)
	*v = foreignKeyViolation{retryTime: now.Add(delay), delay: delay}
}

// isPresent returns false if the validation should run.
func (v *foreignKeyViolation) isPresent(ctx context.Context, sessions *sessionPool) (isPresent bool, err error) {
	isPresent = time.Now().Before(v.retryTime)
	if isPresent && v.query != "" {
		err = sessions.runWithSession(ctx, func(s *session) error { return s.conn.QueryRow(ctx, v.query, v.key).Scan(&isPresent) })
	}
	return isPresent, err
}

// findRow sets query and key to a row that explains statementErr.
func (v *foreignKeyViolation) findRow(ctx context.Context, sessions *sessionPool, tables []catalog.Table, statementErr error) error {
	cause, _ := errors.AsType[*pgconn.PgError](statementErr)
	table, foreignKey := findForeignKey(tables, cause)
	if foreignKey == nil {
		return fmt.Errorf("the map has no foreign key %q", cause.ConstraintName)
	}
	keyColumns := []catalog.Column{{Name: "ctid", TypeName: "tid"}}
	if len(table.PrimaryKey) > 0 {
		keyColumns = findColumns(table, table.PrimaryKey)
	}
	var keyTexts, keyTerms []string
	for index, column := range keyColumns {
		name := "child." + sqltext.QuoteIdentifier(column.Name)
		keyTexts = append(keyTexts, name+"::text")
		keyTerms = append(keyTerms, column.FormatEquality(name, fmt.Sprintf("($1::text[])[%d]::%s", index+1, column.GetBaseTypeName())))
	}
	source := formatViolatingRows(table, foreignKey)
	err := sessions.runWithSession(ctx, func(s *session) error {
		return s.conn.QueryRow(ctx, fmt.Sprintf("SELECT ARRAY[%s] %s LIMIT 1", strings.Join(keyTexts, ", "), source)).Scan(&v.key)
	})
	if err == nil {
		v.query = fmt.Sprintf("SELECT EXISTS (SELECT %s AND %s)", source, strings.Join(keyTerms, " AND "))
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	return nil
}

// findForeignKey returns the table that cause names, and its constraint, which a partition inherits.
func findForeignKey(tables []catalog.Table, cause *pgconn.PgError) (*catalog.Table, *catalog.ForeignKey) {
	tableIndex := slices.IndexFunc(tables, func(table catalog.Table) bool {
		return table.Schema == cause.SchemaName && table.Name == cause.TableName
	})
	if tableIndex < 0 {
		return nil, nil
	}
	table := &tables[tableIndex]
	for _, relative := range append([]catalog.Table{*table}, tables...) {
		index := slices.IndexFunc(relative.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == cause.ConstraintName })
		if index >= 0 && relative.GetRootName() == table.GetRootName() {
			return table, &relative.ForeignKeys[index]
		}
	}
	return table, nil
}

func findColumns(table *catalog.Table, names []string) []catalog.Column {
	columns := make([]catalog.Column, len(names))
	for _, column := range table.Columns {
		if index := slices.Index(names, column.Name); index >= 0 {
			columns[index] = column
		}
	}
	return columns
}

// formatViolatingRows returns the FROM and WHERE clauses for the rows of table, called child, that refer to no row.
func formatViolatingRows(table *catalog.Table, foreignKey *catalog.ForeignKey) string {
	var terms []string
	for index, column := range findColumns(table, foreignKey.Columns) {
		column.IsNullable = false
		parent, child := sqltext.QuoteIdentifier(foreignKey.ReferencedColumns[index]), sqltext.QuoteIdentifier(column.Name)
		terms = append(terms, column.FormatEquality("parent."+parent, "child."+child))
	}
	return fmt.Sprintf("FROM ONLY %s AS child WHERE num_nulls(%s) = 0 AND NOT EXISTS (SELECT FROM %s AS parent WHERE %s)",
		table.FormatName(), sqltext.FormatColumnList("child.", foreignKey.Columns), foreignKey.ReferencedTable, strings.Join(terms, " AND "))
}
