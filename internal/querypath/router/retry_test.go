package router_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A short timeout that a test expects to expire also limits the requests that must succeed. These functions repeat them.

func retryUntilSuccess(t testing.TB, attempt func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) { assert.NoError(collect, attempt()) }, testTimeout, pollInterval)
}

func (c *cluster) connectWithRetries(t testing.TB, address string) (conn *pgx.Conn) {
	t.Helper()
	retryUntilSuccess(t, func() (err error) {
		conn, err = pgx.ConnectConfig(t.Context(), c.buildConfig(address))
		return err
	})
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func queryWithRetries[Value any](t testing.TB, conn *pgx.Conn, sql string, arguments ...any) (values []Value) {
	t.Helper()
	retryUntilSuccess(t, func() (err error) {
		rows, _ := conn.Query(t.Context(), sql, arguments...)
		values, err = pgx.CollectRows(rows, pgx.RowTo[Value])
		return err
	})
	return values
}
