package router

import (
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// schemaDump runs the catalog queries of pg_dump on one dedicated connection. pg_dump needs one snapshot, table locks,
// prepared statements, and OIDs in their shard's order, so the router keeps no state for it and translates no OID.
type schemaDump struct {
	shards *shardConnector
	relay  *replyRelay

	// participant is nil before the first query. The end of the session releases it.
	participant *participant
	// sequencePositions is the result of readSequencePositions.
	sequencePositions []byte
	// schemaVersion is that of a migration which the snapshot of the catalogs is known to include.
	schemaVersion int64
}

func isDumpSession(startupSettings []sqlroute.Setting) bool {
	return slices.Contains(startupSettings, sqlroute.Setting{Name: "application_name", Value: "pg_dump"})
}

func (d *schemaDump) connectToShard(shardMap *shardmap.Map) error {
	shard := d.shards.selectAnyShard(shardMap)
	connection, err := d.shards.acquireConnection(pool.Request{
		Shard: shard, SettingsSQL: d.shards.transaction.Initial.SettingsSQL, IsDedicated: true,
	})
	if err != nil {
		return err
	}
	connection.RequireReset()
	d.participant = &participant{shards: d.shards, connection: connection, shard: shard, oids: &oidTranslator{}}
	d.shards.request.addParticipant(d.participant)
	if d.schemaVersion, err = readSchemaVersion(d.participant); err != nil {
		d.participant.releaseConnection()
		d.participant = nil
	}
	d.schemaVersion = max(d.schemaVersion, shardMap.SchemaVersion) // A shard has the version 0 until its first migration.
	return err
}

func readSchemaVersion(p *participant) (int64, error) {
	text, err := p.queryText(fence.SchemaVersionQuery)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(text, 10, 64)
}

// checkSchemaVersions refuses the snapshots of participants if they can have rows in tables or columns that the dumped schema lacks.
func (d *schemaDump) checkSchemaVersions(participants []*participant) error {
	for _, p := range participants {
		if version, err := readSchemaVersion(p); err != nil {
			return err
		} else if version > d.schemaVersion {
			return newRetryableError("a migration has committed since pg_dump began to read the schema; run pg_dump again")
		}
	}
	return nil
}

func (d *schemaDump) runStatement(dumped sqlroute.DumpStatement) error {
	p, arguments := d.participant, &pgwire.Arguments{}
	if err := p.beginCancelableBatch(); err != nil {
		return err
	}
	if dumped.ReadsSequences {
		arguments.Append(d.sequencePositions, pgwire.FormatText)
	}
	p.connection.QueueBind("", pool.Statement{SQL: dumped.SQL, IsSingleUse: true}, arguments)
	p.connection.QueueDescribe(pgwire.ObjectPortal, "")
	p.connection.QueueExecute("", 0)
	p.markStatement()
	p.sendBatch()
	err := d.relay.relayReply(&execution{
		portal: &portal{statement: &statement{plan: &sqlroute.Plan{UsesCatalog: true}}}, isSimpleQuery: true,
		participants: []*participant{p}, outputStart: len(d.relay.client.output),
	}, p)
	if err != nil {
		return err
	}
	// The client gets no ParameterStatus, so it would declare the former encoding.
	return sqlroute.CheckSetting("client_encoding", p.connection.Parameters["client_encoding"])
}
