package schemacopy

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// maxChangeCount bounds the rows of pgrekey.reference_change in one ReferenceChanges.
const maxChangeCount = 4096

// ReferenceChanges has the leader's rows for the keys in the oldest entries of pgrekey.reference_change.
// It replaces all rows with those keys, so it also repairs a row that the chunks of a copy have missed or repeated.
type ReferenceChanges struct {
	// IsComplete is true if the leader had no later entry.
	IsComplete bool
	// lastID is the highest change_id, or 0 without an entry.
	lastID int64
	tables []changedTable
}

type changedTable struct {
	*change.Table
	// loggedRows has the texts of the old and new rows, of which only the keys matter.
	loggedRows  []string
	currentRows [][]change.Value
}

// ReadReferenceChanges reads the log through the administrator's leaderAdmin, and then the rows through leader.
func ReadReferenceChanges(ctx context.Context, leaderAdmin, leader *pgx.Conn, tables []catalog.Table) (*ReferenceChanges, error) {
	changes, loggedRows := &ReferenceChanges{}, map[string][]string{}
	var tableName, rowText string
	rows, _ := leaderAdmin.Query(ctx, "SELECT change_id, table_name, row_text FROM pgrekey.reference_change ORDER BY 1 LIMIT $1",
		maxChangeCount)
	tag, err := pgx.ForEachRow(rows, []any{&changes.lastID, &tableName, &rowText}, func() error {
		loggedRows[tableName] = append(loggedRows[tableName], rowText)
		return nil
	})
	if err != nil {
		return nil, err
	}
	changes.IsComplete = tag.RowsAffected() < maxChangeCount
	for _, table := range tables {
		name := table.FormatName()
		if !table.IsReference || loggedRows[name] == nil {
			continue
		}
		changed := changedTable{loggedRows: loggedRows[name]}
		changed.Table = &change.Table{Table: &table, QuotedName: name, Columns: table.ListStoredColumns()}
		if err := changed.readCurrentRows(ctx, leader); err != nil {
			return nil, fmt.Errorf("read the changed rows of reference table %s: %w", name, err)
		}
		changes.tables = append(changes.tables, changed)
	}
	return changes, nil
}

// formatSelection returns the FROM and WHERE clauses for the rows with the keys of the row texts in $1.
func (t *changedTable) formatSelection() string {
	names := t.PrimaryKey
	if t.IsKeyless() {
		names = nil
		for _, column := range t.Columns {
			names = append(names, column.Name)
		}
	}
	// Other types need not have an equality operator in the search path.
	comparableNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return t.IsKeyless() || t.Table.Table.FindColumn(name).BuiltInTypeOID == 0 && t.Table.Table.FindColumn(name).KeyType == ""
	})
	key := sqltext.FormatColumnList("", comparableNames)
	if len(comparableNames) < len(names) {
		key = strings.TrimPrefix(key+", ROW("+sqltext.FormatColumnList("", names)+")::text", ", ")
	}
	return fmt.Sprintf("FROM ONLY %[1]s WHERE (%[2]s) IN (SELECT %[2]s FROM unnest($1::text[]::%[1]s[]))", t.QuotedName, key)
}

func (t *changedTable) readCurrentRows(ctx context.Context, leader *pgx.Conn) error {
	rows, _ := leader.Query(ctx, "SELECT "+t.FormatSelectList()+" "+t.formatSelection(),
		pgx.QueryResultFormats{pgx.BinaryFormatCode}, t.loggedRows)
	for rows.Next() {
		values := make([]change.Value, len(t.Columns))
		t.SetSelectedFormats(values)
		for columnIndex, data := range rows.RawValues() {
			values[columnIndex].Data = bytes.Clone(data)
		}
		t.currentRows = append(t.currentRows, values)
	}
	return rows.Err()
}

// IsEmpty reports whether the log had no entry.
func (c *ReferenceChanges) IsEmpty() bool { return c.lastID == 0 }

// ReplaceRows applies c to target in one transaction, in which no trigger or foreign key fires.
// It does nothing if target already has these or later changes, so a deposed controller cannot store outdated rows.
func (c *ReferenceChanges) ReplaceRows(ctx context.Context, target *pgx.Conn) error {
	options := pgx.TxOptions{BeginQuery: `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL session_replication_role = replica;
		SET LOCAL idle_in_transaction_session_timeout = '1500ms'`}
	return postgres.ExecuteDurably(target.PgConn(), func() error {
		return pgx.BeginTxFunc(ctx, target, options, func(tx pgx.Tx) error {
			var appliedID int64
			// The lock is a write, so the commit also makes an earlier attempt durable.
			err := tx.QueryRow(ctx, "UPDATE pgrekey.reference_position SET change_id = change_id RETURNING change_id").Scan(&appliedID)
			if err != nil || appliedID >= c.lastID {
				return err
			}
			for _, table := range c.tables {
				if err := table.replaceRows(ctx, target); err != nil {
					return &exemption.WriteError{TableNames: []string{table.QuotedName}, Err: err}
				}
			}
			_, err = tx.Exec(ctx, "UPDATE pgrekey.reference_position SET change_id = $1", c.lastID)
			return err
		})
	})
}

func (t *changedTable) replaceRows(ctx context.Context, target *pgx.Conn) error {
	if _, err := target.Exec(ctx, "DELETE "+t.formatSelection(), t.loggedRows); err != nil {
		return err
	}
	if _, err := target.PgConn().Prepare(ctx, "", t.FormatInsert(t.QuotedName), nil); err != nil {
		return err
	}
	var batch pgconn.Batch
	for _, values := range t.currentRows {
		parameters, formatCodes := change.BindValues(values)
		batch.ExecPrepared("", parameters, formatCodes, nil)
	}
	return target.PgConn().ExecBatch(ctx, &batch).Close()
}

// DeleteEntries removes c from the leader's log. Every new shard must have c.
func (c *ReferenceChanges) DeleteEntries(ctx context.Context, leaderAdmin *pgx.Conn) error {
	_, err := leaderAdmin.Exec(ctx, "DELETE FROM pgrekey.reference_change WHERE change_id <= $1", c.lastID)
	return err
}
