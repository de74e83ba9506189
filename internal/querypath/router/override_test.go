package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// BenchmarkRun_Overrides compares tables whose triggers need overrides with one whose trigger does not.
func BenchmarkRun_Overrides(b *testing.B) {
	var schema strings.Builder
	tables := []struct{ name, call string }{
		{"plain", "clock_timestamp()"}, {"timed", "now()"}, {"notifying", "pg_notify('a', random()::text)"},
	}
	for _, table := range tables {
		fmt.Fprintf(&schema, `CREATE TABLE %[1]s (customer_id bigint, tenant_id bigint, note text);
			CREATE FUNCTION fill_%[1]s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := concat(%[2]s, TG_OP); RETURN NEW; END $$;
			CREATE TRIGGER fill BEFORE INSERT ON %[1]s FOR EACH ROW EXECUTE FUNCTION fill_%[1]s();`, table.name, table.call)
	}
	c := startClusterWithSchema(b, 2, 0, router.Options{}, schema.String())
	conn := c.openConnection()
	const oneShard, twoShards = "INSERT INTO %[1]s VALUES (:a, 1)", "INSERT INTO %[1]s VALUES (:a, 1), (:b, 1)"
	for name, format := range map[string]string{"one shard": oneShard, "two shards": twoShards, "both": oneShard + ";" + twoShards} {
		for _, table := range tables {
			b.Run(name+" "+table.name, func(b *testing.B) {
				for b.Loop() {
					_, err := c.runScript(conn, pgx.QueryExecModeCacheStatement, fmt.Sprintf(format, table.name))
					require.NoError(b, err)
				}
			})
		}
	}
}
