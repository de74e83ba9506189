package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_CommitOnOneShardKeepsConstraintModesOfStoredCode(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, 0, router.Options{}, `CREATE TABLE orders (customer_id bigint, tenant_id bigint);
		CREATE TABLE invoices (customer_id bigint, tenant_id bigint, line_count integer);
		CREATE TABLE lines (customer_id bigint, tenant_id bigint);
		CREATE FUNCTION defer_count() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS count_lines DEFERRED; RETURN NEW; END';
		CREATE FUNCTION create_invoice() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO invoices VALUES (1, 1); INSERT INTO lines VALUES (1, 1); RETURN NULL; END';
		CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE invoices SET line_count = (SELECT count(*) FROM lines); RETURN NULL; END';
		CREATE TRIGGER defer_count BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION defer_count();
		CREATE CONSTRAINT TRIGGER create_invoice AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION create_invoice();
		CREATE CONSTRAINT TRIGGER count_lines AFTER INSERT ON invoices DEFERRABLE FOR EACH ROW EXECUTE FUNCTION count_lines()`)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO orders VALUES (1, 1)")
	require.Equal(t, []int{1}, queryColumn[int](t, conn, "SELECT line_count FROM invoices"))
}
