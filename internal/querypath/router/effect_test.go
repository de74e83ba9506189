package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// Each statement runs on both shards, and has an effect that its command tag does not count.
func TestRun_EffectsWithRowCountZero(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE documents (customer_id bigint, tenant_id bigint, body text);
		CREATE TABLE revisions (LIKE documents); CREATE TABLE drafts (LIKE documents);
		CREATE FUNCTION store_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO revisions VALUES (coalesce(NEW.customer_id, OLD.customer_id), 1); RETURN NULL; END $$;
		CREATE TRIGGER store_revision BEFORE UPDATE OR DELETE ON documents FOR EACH ROW EXECUTE FUNCTION store_revision();
		CREATE TRIGGER store_revision BEFORE INSERT ON drafts FOR EACH ROW EXECUTE FUNCTION store_revision();
		CREATE TABLE notes (LIKE documents);
		CREATE RULE store_revision AS ON DELETE TO notes DO INSTEAD INSERT INTO revisions VALUES (OLD.customer_id, 1)`)
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	rows := fmt.Sprintf("VALUES (%d, 1, 'first'), (%d, 1, 'second')", first, second)
	executeSQL(t, conn, "INSERT INTO documents "+rows+"; INSERT INTO notes "+rows)
	requireRevisions := func(expected []int64, description string) {
		require.ElementsMatch(t, expected, queryColumn[int64](t, conn, "DELETE FROM revisions RETURNING customer_id"), description)
	}
	for sql, expected := range map[string][]int64{
		"UPDATE documents SET body = 'edited'":        {first, second},
		"DELETE FROM documents WHERE body = 'second'": {second},
		"DELETE FROM notes":                           {first, second},
		"INSERT INTO drafts " + rows:                  {first, second},
	} {
		for _, format := range []string{"%s", "BEGIN; %s; COMMIT", "BEGIN; SAVEPOINT a; %s; ROLLBACK TO a; %[1]s; COMMIT"} {
			executeSQL(t, conn, fmt.Sprintf(format, sql))
			requireRevisions(expected, fmt.Sprintf(format, sql))
		}
	}

	t.Run("REPEATABLE READ", func(t *testing.T) {
		isolated := c.openConnection()
		executeSQL(t, isolated, "SET default_transaction_isolation = 'repeatable read'")
		requireCode(t, "0A000", tryExecute(t, isolated, "DELETE FROM documents"))
		executeSQL(t, isolated, "DELETE FROM documents WHERE body = 'first'")
		requireRevisions([]int64{first}, "an effect on one shard")
	})

	t.Run("COPY", func(t *testing.T) {
		lines := strings.NewReader(fmt.Sprintf("%d\t1\ta\n%d\t1\tb\n", first, second))
		_, err := conn.PgConn().CopyFrom(t.Context(), lines, "COPY drafts FROM STDIN")
		require.NoError(t, err)
		requireRevisions([]int64{first, second}, "COPY")
	})

	t.Run("row locks of a subquery", func(t *testing.T) {
		executeSQL(t, conn, "BEGIN")
		require.Empty(t, queryColumn[string](t, conn, `SELECT body FROM documents
			WHERE NOT EXISTS (SELECT FROM notes WHERE notes.customer_id = documents.customer_id FOR UPDATE)`))
		requireCode(t, "55P03", tryExecute(t, c.openConnection(), "SELECT FROM notes WHERE customer_id = $1 FOR UPDATE NOWAIT", first))
		executeSQL(t, conn, "ROLLBACK")
	})
}
