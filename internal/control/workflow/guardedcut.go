package workflow

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

// guardedCut is a cutover.Cluster that aborts its cut if DDL has reached a table of an owner since guardCut.
// Such DDL can change rows that the routers still read, without a trace in the log. The next cut's checks then find it.
type guardedCut struct {
	cutover.Cluster
	driver   *driver
	shardMap *shardmap.Map
	owners   []string
	// tableVersions has the drift.ReadTableVersion of each of owners.
	tableVersions []int64
}

// guardCut must precede the checks of the catalogs, so that no DDL is later than those and earlier than its own read.
func (d *driver) guardCut(ctx context.Context, cluster cutover.Cluster, shardMap *shardmap.Map, owners []string) (cutover.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogVersionTimeout)
	defer cancel()
	guarded := guardedCut{Cluster: cluster, driver: d, shardMap: shardMap, owners: owners, tableVersions: make([]int64, len(owners))}
	return guarded, d.runOnPrimaries(ctx, owners, func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		guarded.tableVersions[slices.Index(owners, shard)], err = drift.ReadTableVersion(ctx, conn)
		return err
	})
}

// Close implements cutover.Cluster. No router sees the effect of DDL that begins after the ranges are closed.
func (c guardedCut) Close(ctx context.Context, shard string, cut *shardmap.Cut) error {
	if err := c.Cluster.Close(ctx, shard, cut); err != nil {
		return err
	}
	return c.driver.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		if c.shardMap.Migration == nil {
			if err := drift.CheckNoUncommittedDDL(ctx, conn); err != nil {
				return err
			}
		}
		version, err := drift.ReadTableVersion(ctx, conn)
		if index := slices.Index(c.owners, shard); err == nil && (index < 0 || version != c.tableVersions[index]) {
			return errors.New("DDL has changed a table during the cut")
		}
		return err
	})
}
