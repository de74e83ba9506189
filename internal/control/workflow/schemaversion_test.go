package workflow_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestMigration_RouterWithAnEarlierMapUsesNoEarlierSchema(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.run("CREATE TABLE bills (customer_id bigint PRIMARY KEY, tax integer, amount integer)",
		"CREATE VIEW bill_owners AS SELECT customer_id FROM bills WHERE customer_id = 0")
	f.runForOwners("INSERT INTO bills VALUES (@, @, -@)")
	staleView := shardmap.NewView(f.store.view.GetState())
	stale := f.connectRouter(f.startRouter(staleView))

	// The router reads a view from the shards, so it needs no map.
	f.run("CREATE OR REPLACE VIEW bill_owners AS SELECT customer_id FROM bills")
	require.Len(t, f.queryTexts(stale, "SELECT customer_id::text FROM bill_owners"), migrationOwnerCount)

	for _, sql := range []string{
		"COPY bills TO STDOUT (HEADER)", "SELECT * FROM bills ORDER BY 2",
		"SELECT *, rank() OVER (ORDER BY customer_id) FROM bills ORDER BY customer_id",
	} {
		f.run("ALTER TABLE bills DROP tax, DROP amount, ADD tax integer, ADD amount integer", "UPDATE bills SET amount = -customer_id")
		staleView.SetState(f.store.view.GetState())
		f.run("ALTER TABLE bills DROP tax, ADD tax integer")
		expected := readResultText(t, f.client, sql)
		time.AfterFunc(100*time.Millisecond, func() { staleView.SetState(f.store.view.GetState()) })
		require.Equal(t, expected, readResultText(t, stale, sql), sql)
	}
}

// readResultText returns the rows of a query, or the first line of a COPY.
func readResultText(t *testing.T, conn *pgx.Conn, sql string) string {
	if strings.HasPrefix(sql, "COPY") {
		var output strings.Builder
		_, err := conn.PgConn().CopyTo(t.Context(), &output, sql)
		require.NoError(t, err, sql)
		firstLine, _, _ := strings.Cut(output.String(), "\n")
		return firstLine
	}
	results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
	require.NoError(t, err, sql)
	return fmt.Sprintf("%q", results[0].Rows)
}

func TestMigration_SearchPathFindsANewSchema(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	for _, shard := range f.layouts[0] {
		f.executeSQL(f.conns[shard], "GRANT CREATE ON DATABASE app TO PUBLIC")
	}
	earlier := f.connectRouter(f.routerAddress)
	f.executeSQL(earlier, "SET search_path = tenant, public")
	f.run("BEGIN", "CREATE SCHEMA tenant", "SET search_path = tenant, public", "CREATE TABLE bills (customer_id bigint PRIMARY KEY)")
	f.runForOwners("INSERT INTO bills VALUES (@)")
	f.run("COMMIT")
	require.Len(t, f.queryTexts(earlier, "SELECT customer_id::text FROM bills"), migrationOwnerCount)
}

func TestMigration_FailsOnlySnapshotsThatUseChangedColumns(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.run("CREATE TABLE bills (customer_id bigint PRIMARY KEY, issue_time timestamptz DEFAULT now())",
		"CREATE TABLE receipts (customer_id bigint PRIMARY KEY, issue_time timestamptz DEFAULT now())")
	writer := f.connectRouter(f.routerAddress)
	f.executeSQL(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM bills WHERE customer_id = 1")
	f.run("ALTER TABLE receipts DROP issue_time, ADD amount integer, ADD issue_time timestamptz DEFAULT now()")
	f.executeSQL(writer, "INSERT INTO bills VALUES (1)")
	_, err := writer.Exec(t.Context(), "INSERT INTO receipts VALUES (1)")
	require.ErrorContains(t, err, "40001")
}
