package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_JoinAlongViolatedForeignKey(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 1, router.Options{}, `ALTER TABLE codes ADD UNIQUE (customer_id, code);
		CREATE TABLE payments (id bigint, customer_id bigint, tenant_id bigint, code bigint NOT NULL, PRIMARY KEY (customer_id, id),
			FOREIGN KEY (customer_id, code) REFERENCES codes (customer_id, code) DEFERRABLE)`)
	routed, direct, first, second := c.openConnection(), c.connectTo(c.servers[2].Address), c.findCustomer(0), c.findCustomer(1)
	const joinSQL = "SELECT id FROM payments JOIN codes USING (code) ORDER BY id"
	messages := buildQueries(
		fmt.Sprintf("INSERT INTO codes VALUES (1, %d, 1); INSERT INTO payments VALUES (1, %[1]d, 1, 1)", first),
		"BEGIN", joinSQL+" FOR UPDATE", "SET CONSTRAINTS ALL DEFERRED", fmt.Sprintf("INSERT INTO payments VALUES (2, %d, 1, 1)", second), joinSQL,
		"SELECT id FROM payments WHERE NOT EXISTS (SELECT FROM codes WHERE codes.code = payments.code)",
		"SELECT max(payment_count) FROM (SELECT count(*) AS payment_count FROM payments GROUP BY code) AS counts",
		"SELECT code, count(*) FROM payments GROUP BY code HAVING count(*) > 1",
		"UPDATE payments SET tenant_id = 2 FROM codes WHERE codes.code = payments.code",
		"SELECT id FROM payments JOIN codes USING (customer_id, code) FOR UPDATE", "ROLLBACK", joinSQL+" FOR UPDATE")
	require.Equal(t, runScript(t, direct, messages), runScript(t, routed, messages))
}
