package workflow

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
)

// maxEarlyDumpAge bounds how stale the roles and database settings of an earlyDump can be.
const maxEarlyDumpAge = provisionTimeout

// earlyDump is a dump of the schema that was taken while the new shards started.
type earlyDump struct {
	schema    *schemacopy.Schema
	layoutID  int
	startTime time.Time
}

// dumpSchema dumps the first old shard, whose definitions must then be those that the plan checked.
func (d *driver) dumpSchema(ctx context.Context, shardMap *shardmap.Map) (schema *schemacopy.Schema, err error) {
	err = d.runOnPrimaries(ctx, shardMap.Current.Shards[:1], func(ctx context.Context, conn *pgx.Conn, shard string) error {
		connector, address, err := d.findPrimary(shard)
		if err == nil {
			schema, err = schemacopy.DumpSchema(ctx, d.Installation, connector, address, shardMap.Database)
		}
		if err == nil && connector.IsAttached() {
			err = schema.SetPasswords(connector.GetCredentials(), shardMap.Roles)
		}
		if err != nil {
			return err
		}
		digests, err := drift.ReadDigests(ctx, conn, drift.ScopeSchema)
		if err != nil {
			return err
		}
		return checkPlannedSchema(shardMap, digests)
	})
	return schema, err
}

// takeEarlyDump returns the zero value if the dump fails. getSchema then reports the cause.
func (d *driver) takeEarlyDump(ctx context.Context, shardMap *shardmap.Map) earlyDump {
	startTime := time.Now()
	schema, err := d.dumpSchema(ctx, shardMap)
	if err != nil {
		return earlyDump{}
	}
	return earlyDump{schema, shardMap.Move.Target.ID, startTime}
}

// getSchema returns the definitions that the plan checked.
func (d *driver) getSchema(ctx context.Context, shardMap *shardmap.Map) (*schemacopy.Schema, error) {
	early := d.earlyDump
	d.earlyDump = earlyDump{}
	if early.layoutID == shardMap.Move.Target.ID && time.Since(early.startTime) < maxEarlyDumpAge {
		return early.schema, nil
	}
	return d.dumpSchema(ctx, shardMap)
}
