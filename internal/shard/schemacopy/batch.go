package schemacopy

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// entriesPerBatch bounds the locks of a transaction, and the memory of a script, which grows with the square of its length.
const entriesPerBatch = 200

// pgrekey.schema_creation exists only between two batches, and has the number of entries that they have run.
const (
	recordProgressFormat = "CREATE SCHEMA IF NOT EXISTS pgrekey; CREATE OR REPLACE VIEW pgrekey.schema_creation AS SELECT %d AS entry_count"
	removeProgressSQL    = "DROP VIEW IF EXISTS pgrekey.schema_creation"
)

// IsInterrupted reports whether CreateTables has created only some of the objects.
func IsInterrupted(ctx context.Context, conn *pgx.Conn) (isInterrupted bool, err error) {
	err = conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.schema_creation') IS NOT NULL").Scan(&isInterrupted)
	return isInterrupted, err
}

// readProgress returns the index of the next entry. Without a record of that, an application's relation shows that all have run.
func readProgress(ctx context.Context, conn *pgx.Conn) (nextIndex int, isComplete bool, err error) {
	if isInterrupted, err := IsInterrupted(ctx, conn); err != nil {
		return 0, false, err
	} else if isInterrupted {
		err = conn.QueryRow(ctx, "TABLE pgrekey.schema_creation").Scan(&nextIndex)
		return nextIndex, false, err
	}
	relations, err := introspect.QueryCatalog(ctx, conn, "SELECT formatted_name FROM application_relation LIMIT 1", pgx.RowTo[string])
	return 0, len(relations) > 0, err
}

// createNextBatch runs in the transaction of conn.
func createNextBatch(ctx context.Context, conn *pgx.Conn, schema *Schema, isAttached bool) (isComplete bool, err error) {
	if _, err := conn.Exec(ctx, createPreamble); err != nil {
		return false, err
	}
	firstIndex, isComplete, err := readProgress(ctx, conn)
	if err == nil && !isComplete && firstIndex == 0 && !isAttached {
		err = createRoles(ctx, conn, schema)
	}
	if err != nil || isComplete {
		return isComplete, err
	}
	firstIndex = min(firstIndex, len(schema.preData))
	endIndex := min(firstIndex+entriesPerBatch, len(schema.preData))
	entries := append(listAccessMethodEntries(schema.preData[:firstIndex]), schema.preData[firstIndex:endIndex]...)
	script := formatAdministratorScript(entries...)
	if isAttached {
		script = formatAttachedScript(entries)
	}
	if err := executeScript(ctx, conn, script); err != nil {
		return false, err
	}
	if endIndex < len(schema.preData) {
		_, err = conn.Exec(ctx, fmt.Sprintf(recordProgressFormat, endIndex))
		return false, err
	}
	if _, err := conn.Exec(ctx, removeProgressSQL); err != nil {
		return false, err
	}
	return true, copySettings(ctx, conn, schema.settings)
}

// listAccessMethodEntries returns an entry that repeats the last choice of a table access method in earlierEntries, if there is one.
func listAccessMethodEntries(earlierEntries []Entry) (entries []Entry) {
	for _, entry := range earlierEntries {
		for _, line := range entry.Lines {
			if strings.HasPrefix(line, accessMethodPrefix) {
				entries = []Entry{{Lines: []string{line}}}
			}
		}
	}
	return entries
}
