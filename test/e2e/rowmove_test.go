package e2e_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// One invoice with a line keeps getting new tenants, so it meets cuts, its own follower row,
// verifications and lookups that lack its new range.
func TestMove_KeyUpdatesAreSeenOnce(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow)
	f.executeSQL(f.connectRouter(0), `INSERT INTO invoices (id, customer_id, tenant_id, account_id) VALUES (-900000, -1, 0, 1);
		INSERT INTO invoice_lines (invoice_id, customer_id, tenant_id, account_id) VALUES (-900000, -1, 0, 1)`)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	statements := []string{
		"UPDATE invoices SET tenant_id = tenant_id + 1 WHERE customer_id = -1",
		"UPDATE invoices SET total = total + 1 WHERE customer_id = -1",
		"SELECT FROM invoices WHERE customer_id = -1",
		"SELECT FROM invoice_lines WHERE invoice_id = -900000",
	}
	var clients errgroup.Group
	successCounts := make([]int, len(statements))
	for index, sql := range statements {
		conn := f.connectRouter(index % 2)
		clients.Go(func() error {
			for timeutil.Sleep(ctx, 20*time.Millisecond/time.Duration(index+1)) == nil {
				tag, err := conn.Exec(f.ctx, sql)
				if err == nil && tag.RowsAffected() == 1 {
					successCounts[index]++
				} else if postgres.GetSQLState(err) != "40001" {
					return fmt.Errorf("%s returned %q: %w", sql, tag, err)
				}
			}
			return nil
		})
	}
	f.runScript("start --wait; verify; cutover --percent 50; " + strings.Repeat("verify; ", 3) + "cutover; sleep 2s; retire --yes")
	cancel()
	require.NoError(t, clients.Wait())
	t.Logf("successful executions: %v", successCounts)
	require.Equal(t, [][]int{successCounts[:2]}, queryColumn[[]int](f, f.connectPrimaries(tempcluster.LayoutCurrent),
		"SELECT ARRAY[tenant_id, total] FROM public.invoices JOIN public.invoice_lines USING (customer_id, tenant_id) WHERE customer_id = -1"))
}
