package restore

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/rowidentity"
)

// streamObjects is what a shard has of the objects that the streams need for one table.
type streamObjects struct {
	HasParkedTable, NeedsPublication bool
	// InitialLiterals has the SQL literal of the value in older rows, for each column that the parked table lacks.
	InitialLiterals map[string]string
}

// streamObjectsQuery returns the streamObjects of table $1, whose parked table is $2, for publication $3.
const streamObjectsQuery = `SELECT to_regclass($2) IS NOT NULL,
	EXISTS (SELECT FROM pg_publication WHERE pubname = $3
		AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = pg_publication.oid AND prrelid = to_regclass($1))),
	(SELECT jsonb_object_agg(attname, quote_nullable(array_to_string(attmissingval, ''))) FROM pg_attribute
		WHERE attrelid = to_regclass($1) AND attname NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = to_regclass($2)))`

// listStreamScripts returns the scripts that give the streams of shard the tables and columns of a repeated migration.
// A router derives them from the previous schema, which is unknown after a restore.
func listStreamScripts(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) (scripts []string, err error) {
	schema, err := change.NewSchema(shardMap, shard)
	if err != nil {
		return nil, err
	}
	for _, table := range schema.Tables {
		rows, _ := conn.Query(ctx, streamObjectsQuery, table.QuotedName, table.FormatParkedName(), change.PublicationName)
		present, err := pgx.CollectOneRow(rows, pgx.RowToStructByPos[streamObjects])
		if err != nil {
			return nil, fmt.Errorf("read the stream's objects for table %s: %w", table.QuotedName, err)
		}
		if !present.HasParkedTable {
			scripts, present.InitialLiterals = append(scripts, table.FormatParkedDefinition()), nil
		}
		for _, column := range table.Columns {
			if literal, isMissing := present.InitialLiterals[column.Name]; isMissing {
				scripts = append(scripts, table.FormatParkedColumn(&column, literal))
			}
		}
		if present.NeedsPublication {
			scripts = append(scripts, rowidentity.FormatInstallation(table), table.FormatPublication())
		}
	}
	return scripts, nil
}
