package peer

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// removalSQL undoes the peer's changes to an old shard. A subscriber reconnects until its agent has stopped it.
const removalSQL = `BEGIN;
DO $$ DECLARE object_name text; BEGIN
    LOOP
        BEGIN
            PERFORM pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name)
            FROM pg_replication_slots WHERE slot_name ~ '^(native_|pg_\d+_sync_)';
            EXIT;
        EXCEPTION WHEN object_in_use OR undefined_object THEN
            PERFORM pg_sleep(0.1);
        END;
    END LOOP;
    FOR object_name IN SELECT pubname FROM pg_publication WHERE starts_with(pubname, 'native_') LOOP
        EXECUTE format('DROP PUBLICATION %I', object_name);
    END LOOP;
END $$;
ALTER TABLE public.invoices REPLICA IDENTITY DEFAULT;
ALTER TABLE public.invoice_lines REPLICA IDENTITY DEFAULT;
COMMIT`

func (r *replication) createTargets(ctx context.Context, c *experiment.Connection) (err error) {
	r.standbyCount = c.View.GetState().Settings.ReplicaCount - 1
	r.sourceDSNs, err = c.Testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent)
	if err != nil {
		return err
	}
	if err := experiment.QueryShards(ctx, r.sourceDSNs[:1], r.checkSettings); err != nil {
		return err
	}
	if r.StartTargets == nil {
		return r.startManagedTargets(ctx, c)
	}
	r.targetDSNs, err = r.StartTargets(ctx)
	return err
}

// startManagedTargets has the agents start shards of a layout that is in no move. The cluster lists them as retired.
func (r *replication) startManagedTargets(ctx context.Context, c *experiment.Connection) error {
	layout, err := r.reserveLayout(ctx, c)
	if err != nil {
		return err
	}
	connector, err := postgres.NewConnector(c.Node.Credentials)
	if err != nil {
		return err
	}
	if err := c.Store.CreateGroups(ctx, layout); err != nil {
		return err
	}
	if err := bootstrap.WaitUntilReady(ctx, c.View, connector, layout.Shards); err != nil {
		return err
	}
	r.targetDSNs, err = c.Testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutRetired)
	if err == nil && len(r.targetDSNs) != r.TargetShardCount {
		return fmt.Errorf("the cluster has %d unused shards; expected %d", len(r.targetDSNs), r.TargetShardCount)
	}
	return err
}

func (r *replication) checkSettings(ctx context.Context, conn *pgx.Conn, _ int) error {
	settings := BuildSettings(len(r.sourceDSNs), r.TargetShardCount)
	for name, minimum := range settings {
		var value int
		if err := conn.QueryRow(ctx, "SELECT current_setting($1)::int", name).Scan(&value); err != nil {
			return err
		}
		if value < minimum {
			return fmt.Errorf("%s is %d; logical replication needs postgres.settings of at least %v", name, value, settings)
		}
	}
	return nil
}

func (r *replication) reserveLayout(ctx context.Context, c *experiment.Connection) (*shardmap.Layout, error) {
	shardMap, err := c.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		shardMap.LastLayoutID++
		return nil
	})
	if err != nil {
		return nil, err
	}
	layout := &shardmap.Layout{ID: shardMap.LastLayoutID, Hosts: r.Hosts}
	for index := range r.TargetShardCount {
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(layout.ID, index))
	}
	return layout, nil
}

// RemoveReplication deletes the new shards, and restores the old ones. It also removes what an interrupted run of either system has left.
func RemoveReplication(ctx context.Context, c *experiment.Connection) error {
	if err := experiment.UndoMove(ctx, c); err != nil {
		return err
	}
	return RestoreSources(ctx, c)
}

// RestoreSources removes the peer's objects from the old shards. Its new shards must have been deleted.
func RestoreSources(ctx context.Context, c *experiment.Connection) error {
	dsns, err := c.Testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent)
	if err != nil {
		return err
	}
	return executeOnShards(ctx, dsns, removalSQL)
}

// FormatUpArguments returns the flags of `cluster up` for BuildSettings. They lower no default that a move relies on.
func FormatUpArguments(sourceCount, targetCount int) (arguments []string) {
	const minSenderCount, minSlotCount = 24, 320
	settings := BuildSettings(sourceCount, targetCount)
	settings["max_wal_senders"] = max(settings["max_wal_senders"], minSenderCount)
	settings["max_replication_slots"] = max(settings["max_replication_slots"], minSlotCount)
	for name, value := range settings {
		arguments = append(arguments, fmt.Sprintf("--postgres-setting=%s=%d", name, value))
	}
	return arguments
}
