package storedcode_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const baseSchema = `
	DROP SCHEMA IF EXISTS public, other CASCADE; CREATE SCHEMA public; SET search_path = public;
	CREATE TABLE currencies (code text PRIMARY KEY, rate numeric, tenant_id bigint, account_id text);
	CREATE TABLE countries (code text, currency text);
	CREATE TABLE invoices (id bigint PRIMARY KEY, tenant_id bigint NOT NULL, account_id varchar(9) NOT NULL, total numeric, currency text);
	CREATE TABLE lines (id bigint, tenant_id bigint NOT NULL, account_id varchar(9) NOT NULL, invoice_id bigint, amount numeric, changed_at date);
	CREATE TABLE history (operation text, LIKE lines);
	CREATE TABLE totals (tenant_id bigint, account_id varchar(9), total numeric, PRIMARY KEY (tenant_id, account_id));
	CREATE TABLE tenants (id bigint, total numeric);`

// loadSchema replaces the schema of conn by baseSchema and script.
func loadSchema(t *testing.T, conn *pgx.Conn, script string) ([]catalog.Table, *catalog.Definitions) {
	t.Helper()
	_, err := conn.Exec(t.Context(), baseSchema+script)
	require.NoError(t, err)
	tables, err := introspect.ReadTables(t.Context(), conn, []string{"currencies", "countries"})
	require.NoError(t, err)
	definitions, err := introspect.ReadDefinitions(t.Context(), conn)
	require.NoError(t, err)
	require.NotEmpty(t, definitions.ImplicitCode)
	return tables, definitions
}

// formatTrigger returns the trigger tested, with firing as its clauses between its name and EXECUTE.
func formatTrigger(firing, body string) string {
	return "CREATE FUNCTION tested() RETURNS trigger LANGUAGE plpgsql AS $body$" + body + "$body$;" +
		"CREATE TRIGGER tested " + firing + " EXECUTE FUNCTION tested();"
}
