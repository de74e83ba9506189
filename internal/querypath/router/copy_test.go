package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_CopyFrom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	const rowCount = 6000 // Several INSERT statements.
	formatRows := func(firstID, count int, customerID int64) string {
		var rows strings.Builder
		for id := range count {
			fmt.Fprintf(&rows, "%d\t%d\t1\n", firstID+id, customerID)
		}
		return rows.String()
	}
	tryCopy := func(rows string) error {
		tag, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(rows), "COPY items (id, customer_id, tenant_id) FROM STDIN")
		if err == nil {
			require.EqualValues(t, strings.Count(rows, "\n"), tag.RowsAffected())
		}
		return err
	}
	requireRowCount := func(expected int) {
		require.Equal(t, []int{expected}, queryColumn[int](t, conn, "SELECT count(*) FROM items"))
	}

	// The second shard's rows start inside a batch, and at the start of one.
	for _, firstRowCount := range []int{1, rowCount, 2666} {
		rows := formatRows(0, firstRowCount, first) + formatRows(0, 1, second)
		requireCode(t, "23505", tryCopy(rows+formatRows(0, 1, second)))
		requireRowCount(0)
		require.NoError(t, tryCopy(rows))
		requireRowCount(firstRowCount + 1)
		executeSQL(t, conn, "DELETE FROM items")
	}
	requireCode(t, "22P04", tryCopy(formatRows(0, rowCount, first)+"1\n"))
	requireRowCount(0)
	require.NoError(t, tryCopy(formatRows(0, rowCount, first)))
	requireRowCount(rowCount)

	c.startMove()
	frozen := c.freezeTenant(1)
	result := startAsync(func() error { return tryCopy(formatRows(0, rowCount, second)) })
	requireHeld(t, result)
	frozen.commitCut()
	require.NoError(t, <-result)
	requireRowCount(2 * rowCount)

	// A client that disconnects has not finished its COPY.
	lost := c.openConnection()
	sendMessages(t, lost, buildCopy("", formatRows(rowCount, rowCount, first))[:2]...)
	shard := findKeyShard(c.target, 1)
	processID := c.waitForBackend(shard, "state = 'idle in transaction'")
	require.NoError(t, lost.PgConn().Conn().Close())
	require.Eventually(t, func() bool {
		return len(queryColumn[int](t, c.admins[shard], "SELECT 1 FROM pg_stat_activity WHERE pid = $1 AND state <> 'idle'", processID)) == 0
	}, testTimeout, pollInterval)
	requireRowCount(2 * rowCount)
}

// formatSpreadRows returns rows of items (id, customer_id, tenant_id) for all shards and ranges.
func formatSpreadRows(rowCount int) string {
	var rows strings.Builder
	for id := range rowCount {
		fmt.Fprintf(&rows, "%d\t%d\t%d\n", id, id%101, id%103)
	}
	return rows.String()
}

func TestRun_CopyFromDuringMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	c.startMove()
	c.freezeTenant(1).commitCut()
	frozen := c.freezeTenant(2)
	conn := c.openConnection()
	const rowCount = 20_000 // Batches of four sizes.
	result := startAsync(func() error {
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(formatSpreadRows(rowCount)),
			"COPY items (id, customer_id, tenant_id) FROM STDIN")
		return err
	})
	requireHeld(t, result)
	frozen.commitCut()
	require.NoError(t, <-result)
	require.Equal(t, []int{rowCount},
		queryColumn[int](t, conn, "SELECT count(*) FROM items WHERE customer_id = id % 101 AND tenant_id = id % 103"))
}

// The router reads ahead of the shards. A client that learns of an error can omit CopyDone, or be inside a message.
func TestRun_CopyFromReportsErrorBeforeEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	conn := c.openConnection()
	lateData, err := (&pgproto3.CopyData{Data: []byte("9999\t1\t1\n")}).Encode(nil)
	require.NoError(t, err)
	writeBytes := func(data []byte) {
		_, err := conn.PgConn().Conn().Write(data)
		require.NoError(t, err)
	}
	for _, earlyByteCount := range []int{0, 1, 7, len(lateData)} {
		sendMessages(t, conn, buildCopy("", "0\t0\t0\n"+formatSpreadRows(3000))[:2]...)
		writeBytes(lateData[:earlyByteCount])
		require.Contains(t, receiveUntil(t, conn, "ReadyForQuery"), "ErrorResponse ERROR 23505 at 0")
		if earlyByteCount > 0 {
			writeBytes(lateData[earlyByteCount:])
		}
		require.Equal(t, []int{0}, queryColumn[int](t, conn, "SELECT count(*) FROM items"))
	}
}

func TestRun_EmptyCopyFiresStatementTriggers(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE DOMAIN amount AS integer NOT NULL;
		CREATE TABLE entries (id serial, customer_id bigint, tenant_id bigint, amount amount);
		CREATE TABLE plans (id integer PRIMARY KEY);
		CREATE FUNCTION check_window() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN IF current_setting('application_name') = 'late' THEN RAISE 'closed'; END IF; RETURN NULL; END $$;
		CREATE TRIGGER check_window BEFORE INSERT ON entries EXECUTE FUNCTION check_window();
		CREATE TRIGGER check_window AFTER INSERT ON plans EXECUTE FUNCTION check_window()`, "plans")
	conn := c.openConnection()
	for _, target := range []string{"entries", "entries (amount)", "plans"} {
		executeSQL(t, conn, "SET application_name = early")
		tag, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(""), "COPY "+target+" FROM STDIN")
		require.NoError(t, err, target)
		require.Equal(t, "COPY 0", tag.String())
		executeSQL(t, conn, "SET application_name = late")
		_, err = conn.PgConn().CopyFrom(t.Context(), strings.NewReader(""), "COPY "+target+" FROM STDIN")
		requireCode(t, "P0001", err)
	}
}
