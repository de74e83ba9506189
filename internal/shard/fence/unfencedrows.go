package fence

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// CheckUnfencedRows fails if a sharded table without a row trigger has a row of another shard. conn is the administrator's.
func CheckUnfencedRows(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	reader, err := postgres.ConnectRestricted(ctx, conn)
	if err != nil {
		return err
	}
	defer reader.Close(ctx)
	layout := newInstaller(nil, shardMap, shard).ownLayout
	var deletions []string
	var totalCount int64
	for _, table := range shardMap.Tables {
		if table.IsReference || table.IsPartitioned {
			continue
		}
		name := table.FormatName()
		var hasTrigger bool
		var misplacedCount int64
		err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = $1::text::regclass AND quote_ident(tgname) = $2)",
			name, rowTriggerName).Scan(&hasTrigger)
		misplacedRows := fmt.Sprintf("FROM ONLY %s WHERE NOT %s", name, fencesql.FormatPlacementCondition(layout, shard, name, ""))
		if err == nil && !hasTrigger {
			err = reader.QueryRow(ctx, "SELECT count(*) "+misplacedRows).Scan(&misplacedCount)
		}
		if err != nil {
			return fmt.Errorf("check the rows of table %s on shard %s: %w", name, shard, err)
		} else if misplacedCount > 0 {
			totalCount += misplacedCount
			deletions = append(deletions, fmt.Sprintf("deletion_%d AS (DELETE %s)", len(deletions), misplacedRows))
		}
	}
	if deletions == nil {
		return nil
	}
	// PostgreSQL checks the foreign keys between these tables at the end of one statement.
	return fmt.Errorf("%d rows on shard %s belong to other shards; remove them on its primary with: WITH %s SELECT",
		totalCount, shard, strings.Join(deletions, ", "))
}
