package commands

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

const (
	columnsSQL = "id bigserial, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL, body text, " +
		"PRIMARY KEY (id, customer_id, tenant_id, account_id)"
	// rowsPerTable is also the number of rows in a partition.
	rowsPerTable = 100
	firstID      = 1 << 50
)

// formatExtraSchema returns the tables and the partitions that follow the example schema.
func (o *options) formatExtraSchema() string {
	var sql strings.Builder
	for index := range o.tableCount {
		fmt.Fprintf(&sql, "CREATE TABLE items_%d (%s); CREATE INDEX ON items_%[1]d (tenant_id);\n", index, columnsSQL)
	}
	if o.partitionCount > 0 {
		fmt.Fprintf(&sql, "CREATE TABLE events (%s) PARTITION BY HASH (id); CREATE INDEX ON events (tenant_id);\n", columnsSQL)
	}
	for index := range o.partitionCount {
		fmt.Fprintf(&sql, "CREATE TABLE events_%d PARTITION OF events FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d);\n", index, o.partitionCount)
	}
	return sql.String()
}

// seedExtraTables loads the tables of formatExtraSchema through a router.
func (o *options) seedExtraTables(ctx context.Context, cluster *tempcluster.Cluster) (err error) {
	status, err := cluster.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	conn, err := pgx.Connect(ctx, status.Routers[0].DSN)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, conn.Close(ctx)) }()
	for index := range o.tableCount {
		if err := copyRows(ctx, conn, fmt.Sprint("items_", index), rowsPerTable); err != nil {
			return err
		}
	}
	if o.partitionCount > 0 {
		if err := copyRows(ctx, conn, "events", o.partitionCount*rowsPerTable); err != nil {
			return err
		}
	}
	if o.tenantCount == 0 {
		return nil
	}
	return copyRows(ctx, conn, "invoices", o.tenantCount)
}

// copyRows gives each row a tenant of its own, and an id that the dataset does not use.
func copyRows(ctx context.Context, conn *pgx.Conn, table string, rowCount int) error {
	_, err := conn.CopyFrom(ctx, pgx.Identifier{table}, []string{"id", "customer_id", "tenant_id", "account_id"},
		pgx.CopyFromSlice(rowCount, func(index int) ([]any, error) { return []any{firstID + index, index, firstID + index, index}, nil }))
	return err
}
