package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const graphSchemaSQL = `CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, total int, note text,
		doubled int GENERATED ALWAYS AS (2 * total) STORED, PRIMARY KEY (customer_id, id));
	CREATE TABLE lines (customer_id bigint, tenant_id bigint, id bigint, invoice_id int, PRIMARY KEY (customer_id, id),
		FOREIGN KEY (customer_id, invoice_id) REFERENCES invoices ON UPDATE CASCADE);
	CREATE TABLE credits (customer_id bigint, tenant_id bigint, invoice_id bigint, line_id bigint,
		FOREIGN KEY (customer_id, invoice_id) REFERENCES invoices ON UPDATE CASCADE,
		FOREIGN KEY (customer_id, line_id) REFERENCES lines ON UPDATE CASCADE);
	CREATE TABLE payments (customer_id bigint, tenant_id bigint, invoice_id bigint,
		FOREIGN KEY (customer_id, invoice_id) REFERENCES invoices DEFERRABLE INITIALLY DEFERRED);
	CREATE TABLE nodes (customer_id bigint, tenant_id bigint, id bigint, parent_id bigint, total int DEFAULT 0, PRIMARY KEY (customer_id, id),
		FOREIGN KEY (customer_id, parent_id) REFERENCES nodes ON UPDATE CASCADE ON DELETE CASCADE);
	CREATE INDEX ON nodes (customer_id, parent_id)`

// In these statements OLD_KEY and NEW_KEY stand for customers of different shards.
const graphRowsSQL = `DELETE FROM credits; DELETE FROM lines; DELETE FROM payments; DELETE FROM invoices; DELETE FROM nodes;
	INSERT INTO invoices VALUES (OLD_KEY, 1, 1, 10, 'a "b", (c)'), (OLD_KEY, 1, 2, 20, NULL), (OLD_KEY, 1, 3, 30, '');
	INSERT INTO lines VALUES (OLD_KEY, 1, 1, 1); INSERT INTO credits VALUES (OLD_KEY, 1, 1, 1); INSERT INTO payments VALUES (OLD_KEY, 1, 3);
	INSERT INTO nodes VALUES (OLD_KEY, 1, 1, 1), (OLD_KEY, 1, 2, 3), (OLD_KEY, 1, 3, 1), (OLD_KEY, 1, 4, 5), (OLD_KEY, 1, 5, 4)`

// describeResults returns the column names, rows and command tags of statements, and the SQLSTATE of their error.
func describeResults(t *testing.T, conn *pgx.Conn, statements string) (lines []string, err error) {
	results, err := conn.PgConn().Exec(t.Context(), statements).ReadAll()
	if err != nil {
		return []string{postgres.GetSQLState(err)}, err
	}
	for index, result := range results {
		lines = append(lines, fmt.Sprint(index, result.CommandTag))
		for position, field := range result.FieldDescriptions {
			lines = append(lines, fmt.Sprint(index, position, field.Name))
		}
		for _, row := range result.Rows {
			lines = append(lines, fmt.Sprintf("%d %q", index, row))
		}
	}
	return lines, nil
}

func TestRun_RowMovesMatchOneServer(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 1, router.Options{}, graphSchemaSQL)
	conn, oracle := c.openConnection(), c.connectTo(c.servers[2].Address)
	bindKeys := strings.NewReplacer("OLD_KEY", fmt.Sprint(c.findCustomer(0)), "NEW_KEY", fmt.Sprint(c.findCustomer(1))).Replace
	const moveInvoices = "UPDATE invoices SET customer_id = NEW_KEY, total = total + 1 WHERE id < 3"

	t.Run("cascades and RETURNING", func(t *testing.T) {
		for _, update := range []string{
			moveInvoices + " RETURNING old.customer_id, new.customer_id, old.doubled, total - old.total, old.note IS NULL",
			moveInvoices + " RETURNING old.*, new.*, *, old, old::text, to_jsonb(old.*), ROW(old.*, 1), (old).id, (SELECT old.total)",
			"UPDATE invoices AS old SET customer_id = NEW_KEY WHERE id = 2 RETURNING old.customer_id",
			"UPDATE invoices SET customer_id = NEW_KEY, id = 7 WHERE id = 1",
			"UPDATE lines SET customer_id = NEW_KEY",
			"UPDATE invoices SET customer_id = NEW_KEY",
			"UPDATE invoices SET customer_id = NEW_KEY; UPDATE payments SET customer_id = NEW_KEY",
			"UPDATE payments SET customer_id = NEW_KEY; UPDATE invoices SET customer_id = NEW_KEY",
			"INSERT INTO invoices VALUES (NEW_KEY, 1, 1); " + moveInvoices,
			"UPDATE invoices SET customer_id = customer_id, id = 1 WHERE id = 2",
			"UPDATE nodes SET customer_id = NEW_KEY",
			"UPDATE nodes SET customer_id = NEW_KEY WHERE id IN (1, 4) RETURNING *",
			"UPDATE nodes SET customer_id = NEW_KEY WHERE id = 3",
			"UPDATE nodes SET customer_id = NEW_KEY, id = 9, parent_id = NULL WHERE id = 3 RETURNING old.id, id",
			"UPDATE nodes SET customer_id = NEW_KEY, id = id + 10",
			"UPDATE nodes SET customer_id = CASE id WHEN 1 THEN NEW_KEY ELSE customer_id END, total = id",
		} {
			for _, statements := range []string{graphRowsSQL, update, "TABLE invoices; TABLE lines; TABLE credits; TABLE payments; TABLE nodes"} {
				expected, expectedError := describeResults(t, oracle, bindKeys(statements))
				actual, actualError := describeResults(t, conn, bindKeys(statements))
				require.ElementsMatch(t, expected, actual, "%s: oracle: %v; router: %v", update, expectedError, actualError)
			}
		}
	})

	t.Run("a tree with more values than a statement has parameters", func(t *testing.T) {
		executeSQL(t, conn, bindKeys("DELETE FROM nodes; INSERT INTO nodes SELECT OLD_KEY, 1, n, n / 8 FROM generate_series(0, 13999) AS n"))
		executeSQL(t, conn, bindKeys("UPDATE nodes SET customer_id = NEW_KEY WHERE id = 0"))
		require.Equal(t, []int{14000}, queryColumn[int](t, conn, bindKeys("SELECT count(*) FROM nodes WHERE customer_id = NEW_KEY")))
	})

	t.Run("the size limit names the cause", func(t *testing.T) {
		executeSQL(t, conn, bindKeys("INSERT INTO invoices SELECT OLD_KEY, 1, n, 0, repeat('x', 1 << 20) FROM generate_series(100, 165) AS n"))
		err := tryExecute(t, conn, bindKeys("UPDATE invoices SET customer_id = NEW_KEY WHERE id >= 100"))
		requireCode(t, "54000", err)
		require.ErrorContains(t, err, "the UPDATE changes the shard key")
	})

	t.Run("a suspended portal does not skip a row that has left and returned", func(t *testing.T) {
		executeSQL(t, conn, bindKeys(graphRowsSQL))
		waiter := c.openConnection()
		executeSQL(t, waiter, "BEGIN")
		fetchRow := func(messages ...pgproto3.FrontendMessage) (outcome string) {
			frontend := waiter.PgConn().Frontend()
			for _, message := range append(messages, &pgproto3.Execute{Portal: "locked", MaxRows: 1}, &pgproto3.Sync{}) {
				frontend.Send(message)
			}
			require.NoError(t, frontend.Flush())
			for {
				message, err := waiter.PgConn().ReceiveMessage(t.Context())
				require.NoError(t, err)
				switch message := message.(type) {
				case *pgproto3.DataRow:
					outcome = string(message.Values[0])
				case *pgproto3.ErrorResponse:
					outcome = message.Code
				case *pgproto3.ReadyForQuery:
					return outcome
				}
			}
		}
		query := bindKeys("SELECT id FROM invoices WHERE customer_id = OLD_KEY ORDER BY id DESC FOR UPDATE")
		require.Equal(t, "3", fetchRow(&pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: "locked"}))
		require.Equal(t, "2", fetchRow())
		executeSQL(t, conn, bindKeys("UPDATE invoices SET customer_id = NEW_KEY WHERE id = 1; "+
			"UPDATE invoices SET customer_id = OLD_KEY WHERE id = 1"))
		require.Equal(t, "40001", fetchRow())
	})

	t.Run("a statement finds a row that has left and returned", func(t *testing.T) {
		const condition = " WHERE customer_id = OLD_KEY AND id = 2"
		// The first statements reach a router that has not seen such a transaction.
		waiter := c.connectTo(c.startRouter(c.view, router.Options{}))
		for _, prologue := range []string{"", "BEGIN; UPDATE invoices SET total = 0 WHERE customer_id = OLD_KEY AND id = 1"} {
			for _, statement := range []string{
				"UPDATE invoices SET total = total + 1" + condition, "SELECT FROM invoices" + condition + " FOR SHARE",
				"DELETE FROM invoices" + condition,
				"UPDATE invoices SET total = 0 WHERE id = 2", "UPDATE invoices SET customer_id = NEW_KEY" + condition,
				"INSERT INTO lines VALUES (OLD_KEY, 1, 2, 2)",
				"INSERT INTO invoices VALUES (OLD_KEY, 1, 2) ON CONFLICT (customer_id, id) DO UPDATE SET total = 0",
			} {
				executeSQL(t, conn, bindKeys(graphRowsSQL))
				executeSQL(t, waiter, bindKeys(prologue))
				executeSQL(t, conn, bindKeys("BEGIN; UPDATE invoices SET customer_id = NEW_KEY"+condition))
				var rowCount int64
				result := startAsync(func() error {
					tag, err := waiter.Exec(t.Context(), bindKeys(statement))
					rowCount = tag.RowsAffected()
					return err
				})
				c.waitForBackend(c.view.GetState().Map.Current.Shards[0], "wait_event_type = 'Lock'")
				executeSQL(t, conn, bindKeys("UPDATE invoices SET customer_id = OLD_KEY WHERE customer_id = NEW_KEY; COMMIT"))
				require.NoError(t, <-result, statement)
				require.EqualValues(t, 1, rowCount, statement)
				executeSQL(t, waiter, "COMMIT")
			}
		}
	})
}
