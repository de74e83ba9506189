package workflow

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/drift"
	"github.com/pgrekey/pgrekey/internal/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// maxEarlyDumpAge bounds how stale the roles and database settings of an earlyDump can be. No digest covers them.
const maxEarlyDumpAge = 10 * time.Second

// earlyDump is a dump of the schema that was taken while the new shards started.
type earlyDump struct {
	schema    *schemacopy.Schema
	layoutID  int
	startTime time.Time
}

// dumpSchema dumps the first old shard, and then calls check on it.
func (d *driver) dumpSchema(ctx context.Context, shardMap *shardmap.Map, check func(context.Context, *pgx.Conn) error) (schema *schemacopy.Schema, err error) {
	err = d.runOnPrimaries(ctx, shardMap.Current.Shards[:1], func(ctx context.Context, conn *pgx.Conn, shard string) error {
		connector, address, err := d.findPrimary(shard)
		if err == nil {
			schema, err = schemacopy.Dump(ctx, d.Installation, connector, address, shardMap.Database)
		}
		if err == nil && connector.IsAttached() {
			err = schema.SetPasswords(connector.GetCredentials(), shardMap.Roles)
		}
		if err != nil {
			return err
		}
		return check(ctx, conn)
	})
	return schema, err
}

// takeEarlyDump returns the zero value unless the shard has the definitions that the plan checked. getSchema then reports the cause.
func (d *driver) takeEarlyDump(ctx context.Context, shardMap *shardmap.Map) earlyDump {
	startTime, schemaSum := time.Now(), ""
	schema, err := d.dumpSchema(ctx, shardMap, func(ctx context.Context, conn *pgx.Conn) error {
		digests, err := drift.ReadDigests(ctx, conn, drift.ScopeSchema)
		schemaSum = digests.ComputeSum()
		return err
	})
	if err != nil || schemaSum != shardMap.Move.SchemaSum {
		return earlyDump{}
	}
	return earlyDump{schema, shardMap.Move.Target.ID, startTime}
}

// getSchema returns the definitions that the old shards have recorded.
func (d *driver) getSchema(ctx context.Context, shardMap *shardmap.Map) (*schemacopy.Schema, error) {
	early := d.earlyDump
	d.earlyDump = earlyDump{}
	if early.layoutID == shardMap.Move.Target.ID && time.Since(early.startTime) < maxEarlyDumpAge {
		return early.schema, nil
	}
	return d.dumpSchema(ctx, shardMap, drift.Check)
}
