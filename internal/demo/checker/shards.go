package checker

import (
	"context"
	"fmt"
	"runtime"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// scanQuery joins fully, because replication does not enforce the foreign key. Its arguments are the conditions on both tables.
// OFFSET keeps the bodies out of the join, which would otherwise write all of them to temporary files.
const scanQuery = `
SELECT coalesce(number, 0), id, customer_id, tenant_id, account_id, coalesce(version, 0), coalesce(total, 0),
       coalesce(body_sum, decode(md5(''), 'hex')), coalesce(line_count, 0), coalesce(amount_sum, 0)
FROM (SELECT number, id, customer_id, tenant_id, account_id, version, total, decode(md5(concat(body, details::text)), 'hex') AS body_sum
      FROM public.invoices WHERE %s OFFSET 0) AS invoices
FULL JOIN (SELECT invoice_id AS id, customer_id, tenant_id, account_id, count(*) AS line_count, sum(amount)::bigint AS amount_sum
           FROM public.invoice_lines WHERE %s GROUP BY 1, 2, 3, 4) AS lines USING (id, customer_id, tenant_id, account_id)`

// Shards is the Storage of one layout: the DSNs of its primaries. It is read without a router.
type Shards []string

// ScanRows implements Storage.
func (s Shards) ScanRows(ctx context.Context, visit func(history.Row)) error {
	return PartitionedShards{Shards: s}.ScanRows(ctx, visit)
}

// PartitionedShards is the Storage of the rows of Shards that are in Partition.
type PartitionedShards struct {
	Shards    Shards
	Partition Partition
}

// ScanRows implements Storage.
func (s PartitionedShards) ScanRows(ctx context.Context, visit func(history.Row)) error {
	query := fmt.Sprintf(scanQuery, s.Partition.formatCondition("id"), s.Partition.formatCondition("invoice_id"))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 * runtime.GOMAXPROCS(0)) // The servers do half of the work.
	for shardIndex, dsn := range s.Shards {
		group.Go(func() error {
			if err := scanShard(ctx, dsn, query, visit); err != nil {
				return fmt.Errorf("read the rows of shard %d: %w", shardIndex, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func scanShard(ctx context.Context, dsn, query string, visit func(history.Row)) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	rows, err := conn.Query(ctx, query)
	if err != nil {
		return err
	}
	var (
		row                  history.Row
		bodySum              []byte
		lineCount, amountSum int64
	)
	_, err = pgx.ForEachRow(rows,
		[]any{&row.Number, &row.ID, &row.CustomerID, &row.TenantID, &row.AccountID, &row.Version, &row.Total, &bodySum, &lineCount, &amountSum},
		func() error {
			row.BodyDigest, row.LineDigest = history.ConvertMD5(bodySum), history.DigestLines(lineCount, amountSum)
			visit(row)
			return nil
		})
	return err
}
