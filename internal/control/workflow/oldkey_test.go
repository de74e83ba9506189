package workflow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// Order -n has two lines and belongs to customer min(n, 4). So customer 4 has rows on every shard, and each other customer on one.
const oldKeySchemaSQL = `CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
		version bigint NOT NULL DEFAULT 0, UNIQUE (id, customer_id, tenant_id));
	CREATE TABLE lines (id bigserial PRIMARY KEY, order_id bigint NOT NULL, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
		version bigint NOT NULL DEFAULT 0,
		FOREIGN KEY (order_id, customer_id, tenant_id) REFERENCES orders (id, customer_id, tenant_id) ON UPDATE CASCADE);
	INSERT INTO orders SELECT -n, least(n, 4), n FROM generate_series(1, 12) AS n;
	INSERT INTO lines SELECT 2 * id + n, id, customer_id, tenant_id FROM orders, generate_series(0, 1) AS n;
	GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO PUBLIC`

const oldKeyOrderCount = 12

// oldKeyHistory has what the clients know from their replies. Every statement must see the writes that were acknowledged before it began.
type oldKeyHistory struct {
	t *testing.T
	// versions has the number of acknowledged increments of order -n at index n.
	versions [oldKeyOrderCount + 1]atomic.Int64
	// lastCustomerID is the last new customer, and completeCustomerID one whose two inserts are acknowledged.
	lastCustomerID, completeCustomerID atomic.Int64
	successCount                       atomic.Int64
}

// runRandomRequest sends statements whose conditions lack tenant_id, and checks their replies.
func (h *oldKeyHistory) runRandomRequest(conn *pgx.Conn) error {
	ctx, index := h.t.Context(), 1+rand.IntN(oldKeyOrderCount)
	id, customerID, minVersion := -index, min(index, 4), h.versions[index].Load()
	checkVersions := func(expectedCount int, sql string) error {
		rows, _ := conn.Query(ctx, sql, id, customerID)
		versions, err := pgx.CollectRows(rows, pgx.RowTo[int64])
		if err == nil && (len(versions) != expectedCount || versions[0] < minVersion || versions[0] != versions[expectedCount-1]) {
			return fmt.Errorf("%s returned %v for id %d; expected %d rows of one version from %d on", sql, versions, id, expectedCount, minVersion)
		}
		return err
	}
	switch rand.IntN(8) {
	case 0:
		return checkVersions(1, "SELECT version FROM orders WHERE id = $1 AND customer_id = $2")
	case 1:
		return checkVersions(2, `SELECT l.version FROM orders o JOIN lines l ON (l.order_id, l.version) = (o.id, o.version)
			WHERE o.id = $1 AND o.customer_id = $2`)
	case 2:
		return checkVersions(2, "SELECT version FROM lines WHERE order_id + 0 = $1 AND customer_id = $2 ORDER BY id")
	case 3:
		return checkVersions(1, "SELECT coalesce(max(version), -1) FROM orders WHERE id = $1 AND customer_id = $2")
	case 4:
		return checkVersions(1, "UPDATE orders SET version = version WHERE id = $1 AND customer_id = $2 RETURNING version")
	case 5:
		return checkVersions(1, fmt.Sprintf("UPDATE orders SET tenant_id = %d WHERE id = $1 AND customer_id = $2 RETURNING version", rand.IntN(30)))
	case 6:
		return h.checkNewCustomer(conn)
	}
	err := pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		if err := checkVersions(1, "UPDATE orders SET version = version + 1 WHERE id = $1 AND customer_id = $2 RETURNING version"); err != nil {
			return err
		}
		return checkVersions(2, "UPDATE lines SET version = version + 1 WHERE order_id = $1 AND customer_id = $2 RETURNING version")
	})
	if err == nil {
		h.versions[index].Add(1)
	}
	return err
}

// checkNewCustomer lists the rows of a new customer after each of its inserts, and then those of one that any router can have completed.
func (h *oldKeyHistory) checkNewCustomer(conn *pgx.Conn) error {
	checkRowCount := func(customerID int64, expectedCount int) error {
		tag, err := conn.Exec(h.t.Context(), "SELECT FROM orders WHERE customer_id = $1", customerID)
		if err == nil && tag.RowsAffected() != int64(expectedCount) {
			return fmt.Errorf("customer %d has %d rows; expected %d", customerID, tag.RowsAffected(), expectedCount)
		}
		return err
	}
	if completeID := h.completeCustomerID.Load(); completeID != 0 {
		if err := checkRowCount(completeID, 2); err != nil {
			return err
		}
	}
	customerID := 100 + h.lastCustomerID.Add(1)
	for rowCount := 1; rowCount <= 2; rowCount++ {
		if _, err := conn.Exec(h.t.Context(), insertOrderSQL, customerID, rand.IntN(30)); err != nil {
			return err
		}
		if err := checkRowCount(customerID, rowCount); err != nil {
			return err
		}
	}
	h.completeCustomerID.Store(customerID)
	return nil
}

func startOldKeyMove(t *testing.T, schemaSQL string) *migrationFixture {
	f := &migrationFixture{fixture: newFixture(t, schemaSQL)}
	_, err := f.workflow.StartMove(t.Context(), f.getMap().Epoch, preflight.Request{
		ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeColocated: []string{preflight.AssumeAll},
	})
	require.NoError(t, err)
	f.waitUntilStreaming()
	return f
}

// Three routers serve reads, joins, lists, writes and transactions by the old key, while rows and ranges change their shards.
func TestLookup_KeepsTheHistoryOfSeveralRouters(t *testing.T) {
	t.Parallel()
	f, history := startOldKeyMove(t, oldKeySchemaSQL), &oldKeyHistory{t: t}
	var conns []*pgx.Conn
	for range 3 {
		address := f.startRouter(f.store.view)
		conns = append(conns, f.connectRouter(address), f.connectRouter(address))
	}
	stopClients := f.runInBackground(func(ctx context.Context) {
		var clients sync.WaitGroup
		for _, conn := range conns {
			clients.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					if err := history.runRandomRequest(conn); postgres.GetSQLState(err) != "40001" && assert.NoError(t, err) {
						history.successCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
	})
	waitForRequests := func() {
		expectedCount := history.successCount.Load() + 120
		require.Eventually(t, func() bool { return t.Failed() || history.successCount.Load() >= expectedCount }, waitTimeout, pollInterval)
	}
	for _, request := range []shardmap.Request{
		{Command: shardmap.CommandCutover, Percent: 50},
		{Command: shardmap.CommandCutover, Percent: 100},
		{Command: shardmap.CommandRollback},
		{Command: shardmap.CommandCutover, Percent: 100},
		{Command: shardmap.CommandRetire},
	} {
		waitForRequests()
		f.runRequest(request.Command, request.Percent)
	}
	waitForRequests()
	stopClients()
	for index := 1; index <= oldKeyOrderCount; index++ {
		require.Equal(t, []string{fmt.Sprint(history.versions[index].Load())},
			f.queryTexts(conns[0], fmt.Sprint("SELECT version::text FROM orders WHERE id = ", -index)), "order %d", -index)
	}
}
