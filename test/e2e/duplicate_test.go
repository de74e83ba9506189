package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

func TestAbort_FailsVisiblyAfterAViolatedAssumption(t *testing.T) {
	f := startFixture(t, 1, workload.ShapeNarrow,
		"CREATE TABLE coupons (code text PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL);")
	f.runScript("start --wait --assume-unique coupons_pkey; verify; cutover")
	conn := f.connectRouter(0)
	for tenantID, rowCount := 0, int64(0); rowCount < 2; tenantID++ {
		rowCount += f.executeSQL(conn, "INSERT INTO coupons VALUES ('a', 1, $1, 1) ON CONFLICT DO NOTHING", tenantID)
	}
	for range 2 {
		require.ErrorContains(t, f.tryScript("abort"), "the move is aborted, but 1 acknowledged rows are not served")
	}
	require.EqualValues(t, "aborted", f.getMoveStatus().Phase)
}
