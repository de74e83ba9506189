package router_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_TransactionModesFailAsInPostgreSQL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	routed, direct := c.openConnection(), c.connectTo(c.servers[0].Address)
	for _, prologue := range []string{
		"BEGIN", "BEGIN; TABLE items", "BEGIN READ ONLY; SELECT 1", "BEGIN READ ONLY; SAVEPOINT s", "BEGIN; SHOW work_mem",
		"BEGIN; SET LOCAL search_path = pg_catalog", "BEGIN; TABLE items; SET TRANSACTION READ ONLY", "BEGIN; SET CONSTRAINTS ALL DEFERRED",
	} {
		for _, sql := range []string{
			"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET TRANSACTION READ WRITE",
			"SET TRANSACTION READ ONLY", "SET TRANSACTION DEFERRABLE", "SET transaction_isolation = 'repeatable read'",
			"BEGIN ISOLATION LEVEL SERIALIZABLE", "SET CONSTRAINTS unknown DEFERRED", "SET CONSTRAINTS items_pkey DEFERRED",
			"SET CONSTRAINTS items_customer_id_tenant_id_slot_key IMMEDIATE",
		} {
			for _, epilogue := range []string{"; ROLLBACK", "; INSERT INTO public.items VALUES (1, :a, 1); ROLLBACK"} {
				script := prologue + "; " + sql + epilogue
				_, expected := c.runScript(direct, scriptModes[0], script)
				_, actual := c.runScript(routed, scriptModes[0], script)
				require.Equal(t, postgres.GetSQLState(expected), postgres.GetSQLState(actual), "%s: %v", script, actual)
			}
		}
	}
}

func TestRun_ChainKeepsTheAccessModeOfPostgreSQL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	routed, direct := c.openConnection(), c.connectTo(c.servers[0].Address)
	const readOnly = "SET TRANSACTION READ ONLY"
	for _, begin := range []string{"BEGIN", "BEGIN; DELETE FROM items WHERE customer_id = 1", "BEGIN READ ONLY"} {
		for _, body := range [][]string{
			{readOnly}, {"SAVEPOINT a", readOnly}, {readOnly, "SAVEPOINT a"}, {readOnly, "SAVEPOINT a", readOnly},
			{"SAVEPOINT a", readOnly, "SAVEPOINT b"}, {"SAVEPOINT a", readOnly, "SELECT 1 / 0"}, {readOnly, "SAVEPOINT a", "SELECT 1 / 0"},
		} {
			for _, end := range []string{"ROLLBACK AND CHAIN", "COMMIT AND CHAIN"} {
				statements := slices.Concat([]string{begin}, body, []string{end, "SHOW transaction_read_only", "ROLLBACK"})
				require.Equal(t, runScript(t, direct, buildQueries(statements...)), runScript(t, routed, buildQueries(statements...)), statements)
			}
		}
	}
}

func TestRun_ReadsShowTheModesOfTheirTransaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	routed, direct := c.openConnection(), c.connectTo(c.servers[0].Address)
	for _, prologue := range []string{
		"BEGIN", "BEGIN READ ONLY", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE",
		"BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY", "BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; ROLLBACK TO a",
		"BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY; RELEASE a", "BEGIN; SET transaction_isolation = 'repeatable read'",
		"BEGIN; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY",
	} {
		messages := buildQueries(prologue, "SHOW transaction_isolation", "SHOW transaction_read_only",
			"SELECT current_setting('transaction_read_only')", "SELECT current_setting('transaction_isolation')",
			"SELECT current_setting('transaction_deferrable')",
			"SELECT setting FROM pg_settings WHERE name = 'transaction_read_only'", "ROLLBACK")
		require.Equal(t, runScript(t, direct, messages), runScript(t, routed, messages), prologue)
	}
}
