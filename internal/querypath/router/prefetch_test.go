package router_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_PortalWithEffectsHasSnapshotOfBind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, router.Options{})
	first, second := c.findCustomer(0), c.findCustomer(1)
	const insertItemsSQL = "INSERT INTO items (id, customer_id, tenant_id) VALUES ($1, $2, 1), ($1 + 1, $3, 1)"
	sync, condition := &pgproto3.Sync{}, fmt.Sprint("WHERE customer_id = ", first)
	fetches := map[string]script{
		"all rows":    {&pgproto3.Execute{Portal: "p"}, sync},
		"row by row":  {&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Execute{Portal: "p", MaxRows: 5}, sync},
		"nested undo": slices.Concat(buildQueries("RELEASE a; SAVEPOINT b; ROLLBACK TO b"), script{&pgproto3.Execute{Portal: "p"}, sync}),
		"undo":        slices.Concat(buildQueries("ROLLBACK TO a"), script{&pgproto3.Execute{Portal: "p", MaxRows: 1}, sync}),
		"undo in a named portal": {
			&pgproto3.Parse{Query: "ROLLBACK TO a"}, &pgproto3.Bind{DestinationPortal: "r"}, &pgproto3.Execute{Portal: "r"},
			&pgproto3.Bind{DestinationPortal: "r"}, &pgproto3.Bind{DestinationPortal: "p"}, sync,
		},
	}
	for _, sql := range []string{
		"SELECT id FROM items " + condition + " ORDER BY id FOR UPDATE", "SELECT id FROM items ORDER BY id FOR SHARE",
		"SELECT id FROM items ORDER BY id DESC LIMIT 3 FOR UPDATE SKIP LOCKED", "SELECT id FROM items ORDER BY id",
		"SELECT id, nextval('tickets') > 0 FROM items " + condition + " ORDER BY id",
	} {
		for name, fetch := range fetches {
			var transcripts [2][]string
			for index, address := range []string{c.servers[2].Address, c.address} {
				reader, writer := c.connectTo(address), c.connectTo(address)
				executeSQL(t, writer, "DELETE FROM items")
				executeSQL(t, writer, insertItemsSQL, 1, first, second)
				executeSQL(t, writer, insertItemsSQL, 3, first, second)
				runScript(t, reader, append(buildQueries("BEGIN; SAVEPOINT a"),
					&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p"}, sync))
				executeSQL(t, writer, insertItemsSQL, 5, first, second)
				transcripts[index] = runScript(t, reader, slices.Concat(fetch, buildQueries("COMMIT")))
				require.NoError(t, errors.Join(reader.Close(t.Context()), writer.Close(t.Context())))
			}
			require.Equal(t, transcripts[0], transcripts[1], "%s: %s", sql, name)
		}
	}
}

func TestRun_LockingPortalSkipsRowsOfOwnWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, router.Options{})
	first, second := c.findCustomer(0), c.findCustomer(1)
	sync, bind := &pgproto3.Sync{}, &pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte("0")}}
	deletion := script{&pgproto3.Parse{Query: "DELETE FROM items WHERE id < 3"}, &pgproto3.Bind{}, &pgproto3.Execute{}}
	for _, condition := range []string{fmt.Sprint("customer_id = ", first), "true", "id = 1"} {
		for _, separator := range []script{nil, {sync}} {
			var transcripts [2][]string
			for index, address := range []string{c.servers[2].Address, c.address} {
				conn := c.connectTo(address)
				executeSQL(t, conn, "DELETE FROM items")
				executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (2, $2, 1), (3, $1, 1), (4, $2, 1)", first, second)
				transcripts[index] = runScript(t, conn, slices.Concat(buildQueries("BEGIN"),
					script{&pgproto3.Parse{Query: "SELECT id FROM items WHERE id > $1 AND " + condition + " ORDER BY id FOR UPDATE"}, bind},
					separator, deletion, separator,
					script{&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Execute{Portal: "p", MaxRows: 5}, sync}, buildQueries("COMMIT")))
				require.NoError(t, conn.Close(t.Context()))
			}
			require.Equal(t, transcripts[0], transcripts[1], "%s, %d separators", condition, len(separator))
		}
	}
}

func TestRun_LockingPortalIsExactOrRefusedAfterOwnWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, router.Options{})
	insertItemSQL := fmt.Sprintf("INSERT INTO items VALUES (3, %d, 1)", c.findCustomer(0))
	const deleteItemSQL = "DELETE FROM items WHERE id = 1"
	for _, testCase := range []struct {
		ownSQL, otherSQL string
		isRefused        bool
	}{
		{ownSQL: insertItemSQL},
		{ownSQL: "UPDATE reviews SET tenant_id = 1", otherSQL: insertItemSQL},
		{ownSQL: deleteItemSQL},
		{ownSQL: deleteItemSQL, otherSQL: insertItemSQL, isRefused: true},
		{ownSQL: deleteItemSQL + ";" + insertItemSQL, isRefused: true},
		{ownSQL: "UPDATE items SET total = 0 WHERE id = 1", isRefused: true},
	} {
		var transcripts [2][]string
		for index, address := range []string{c.servers[2].Address, c.address} {
			conn, other := c.connectTo(address), c.connectTo(address)
			c.createAccounts(conn, 2)
			executeSQL(t, conn, "BEGIN")
			sendMessages(t, conn,
				&pgproto3.Parse{Query: "SELECT id FROM items ORDER BY id FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			receiveUntil(t, conn, "ReadyForQuery")
			executeSQL(t, other, testCase.otherSQL)
			executeSQL(t, conn, testCase.ownSQL)
			sendMessages(t, conn, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{})
			transcripts[index] = receiveUntil(t, conn, "ReadyForQuery")
			executeSQL(t, conn, "ROLLBACK")
		}
		if testCase.isRefused {
			require.Contains(t, fmt.Sprint(transcripts[1]), "0A000", testCase)
		} else {
			require.Equal(t, transcripts[0], transcripts[1], testCase)
		}
	}
}
