package router_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const referenceSchemaSQL = `CREATE TABLE regions (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dropped integer, name text UNIQUE, weight float8 DEFAULT random(),
		changed timestamptz, label text GENERATED ALWAYS AS (upper(name)) STORED);
	ALTER TABLE regions DROP dropped;
	CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed := clock_timestamp(); RETURN NEW; END';
	CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON regions FOR EACH ROW EXECUTE FUNCTION stamp_row();
	CREATE TABLE aliases (name text REFERENCES regions (name) ON UPDATE CASCADE ON DELETE CASCADE, details json);
	CREATE TABLE sites (customer_id bigint, tenant_id bigint, region_id integer REFERENCES regions)`

func TestRun_ReferenceWrites(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, targetShardCount, router.Options{}, referenceSchemaSQL, "regions", "aliases")
	conn, shards := c.openConnection(), c.view.GetState().Map.Current.Shards
	requireEqualCopies := func(expectedRowCount int) {
		t.Helper()
		const sql = "SELECT regions::text FROM public.regions UNION ALL SELECT aliases::text FROM public.aliases ORDER BY 1"
		expected := queryColumn[string](t, c.admins[shards[0]], sql)
		require.Len(t, expected, expectedRowCount)
		for _, shard := range shards[1:] {
			require.Equal(t, expected, queryColumn[string](t, c.admins[shard], sql), shard)
		}
	}

	executeSQL(t, conn, "SET DateStyle = 'SQL, DMY'; SET extra_float_digits = -5")
	require.Equal(t, []int{1, 2}, queryColumn[int](t, conn, "INSERT INTO regions (name) VALUES ($1), ('o''s, \"b\"') RETURNING id", "north"))
	_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("north\t{}\nnorth\t{}\nnorth\t[]\n"), "COPY aliases FROM STDIN")
	require.NoError(t, err)
	requireEqualCopies(5)
	executeSQL(t, conn, "UPDATE regions SET name = 'south', weight = random() WHERE id = 1")
	executeSQL(t, conn, "INSERT INTO regions (name) VALUES ('south') ON CONFLICT (name) DO UPDATE SET weight = 2")
	requireEqualCopies(5)

	// A foreign key on the second shard refuses what the first has accepted.
	executeSQL(t, conn, "BEGIN; INSERT INTO regions (name) VALUES ('east')")
	executeSQL(t, conn, "INSERT INTO sites SELECT $1, 1, id FROM regions WHERE name = 'east'", c.findCustomer(1))
	executeSQL(t, conn, "COMMIT")
	requireCode(t, "23503", tryExecute(t, conn, "DELETE FROM regions"))
	requireCode(t, "0A000", tryExecute(t, conn, "DELETE FROM regions WHERE id IN (SELECT region_id FROM sites)"))
	requireEqualCopies(6)
	executeSQL(t, conn, "DELETE FROM sites; DELETE FROM regions")
	requireEqualCopies(0)

	// Once the leader includes the new shards, a write needs them, also under a map of the preparation.
	preparing := c.buildNextMap()
	preparing.Move = &shardmap.Move{Target: c.target, Phase: shardmap.PhasePreparing, Moved: shardmap.NewRangeSet(c.target.CountRanges())}
	c.publishMap(preparing)
	executeSQL(t, conn, "INSERT INTO regions (name) VALUES ('early'); DELETE FROM regions")
	shards = append(shards[:2:2], c.target.Shards...)
	for _, shard := range shards {
		require.NoError(t, fence.InstallSchema(t.Context(), c.admins[shard], preparing, shard))
	}
	executeSQL(t, c.admins[shards[0]], fence.FormatReferenceInclusion(c.target.ID))
	executeSQL(t, conn, "INSERT INTO regions (name) VALUES ('west')")
	c.startMove()
	requireEqualCopies(1)
	requireCode(t, "PR004", tryExecute(t, c.admins[shards[1]], "DELETE FROM public.regions"))

	// The leader is the owner of the first range.
	var tenantID int64
	for findKeyRange(c.target, tenantID) != 0 {
		tenantID++
	}
	c.freezeTenant(tenantID).commitCut()
	executeSQL(t, conn, "UPDATE regions SET weight = random()")
	requireEqualCopies(1)
}

const uncopiableSchemaSQL = `CREATE TABLE plans (name text PRIMARY KEY);
	CREATE TABLE plan_log (name text);
	CREATE FUNCTION log_plan() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO plan_log VALUES (NEW.name);
		PERFORM 1 / (NEW.name <> 'undone')::integer;
		RETURN NULL;
	EXCEPTION WHEN division_by_zero THEN
		RETURN NULL;
	END $$;
	CREATE TRIGGER log_now AFTER INSERT ON plans FOR EACH ROW WHEN (NEW.name <> 'deferred') EXECUTE FUNCTION log_plan();
	CREATE CONSTRAINT TRIGGER log_later AFTER INSERT ON plans INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.name = 'deferred') EXECUTE FUNCTION log_plan();
	CREATE TABLE zones (id integer PRIMARY KEY) PARTITION BY RANGE (id);
	CREATE TABLE low_zones PARTITION OF zones FOR VALUES FROM (0) TO (10);
	CREATE TABLE high_zones PARTITION OF zones DEFAULT;
	CREATE TABLE sites (customer_id bigint, tenant_id bigint, zone_id integer REFERENCES zones ON UPDATE CASCADE ON DELETE CASCADE)`

// The leader's reports of changed rows are not transactional, and describe an update across partitions as a delete and an insert.
func TestRun_UncopiableReferenceWritesAreRefused(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, uncopiableSchemaSQL, "plans", "plan_log", "zones")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO plans VALUES ('first'); INSERT INTO plans VALUES ('second'); INSERT INTO zones VALUES (1)")
	executeSQL(t, conn, "INSERT INTO sites VALUES ($1, 1, 1), ($2, 1, 1)", c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, conn, "UPDATE zones SET id = 2")
	for name, sql := range map[string]string{
		"exception block":  "INSERT INTO plans VALUES ('undone')",
		"deferred trigger": "INSERT INTO plans VALUES ('deferred')",
		"other partition":  "UPDATE zones SET id = 20",
	} {
		t.Run(name, func(t *testing.T) {
			err := tryExecute(t, conn, sql)
			require.Equal(t, 2, c.countOnAllShards("SELECT count(*) FROM public.sites"))
			for shard, admin := range c.admins {
				require.Equal(t, []string{"2", "first", "second"},
					queryColumn[string](t, admin, "SELECT name FROM public.plan_log UNION ALL SELECT zone_id::text FROM public.sites ORDER BY 1"), shard)
			}
			requireCode(t, "0A000", err)
		})
	}
}

func TestRun_ReferenceWriteRefusesACopyWithOtherColumns(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, "CREATE TABLE labels (id integer PRIMARY KEY, color text, name text)", "labels")
	conn, admin := c.openConnection(), c.admins[c.view.GetState().Map.Current.Shards[1]]
	executeSQL(t, conn, "INSERT INTO labels VALUES (1, 'red', 'first')")
	// One more column, and then as many as the leader has, in another order.
	for _, change := range []string{"ADD COLUMN note text", "DROP COLUMN note, DROP COLUMN color, ADD COLUMN color text"} {
		executeSQL(t, admin, "ALTER TABLE public.labels "+change)
		requireCode(t, "40001", tryExecute(t, conn, "INSERT INTO labels (id, color, name) VALUES (2, 'blue', 'second')"))
		require.Zero(t, c.countOnAllShards("SELECT count(*) FROM public.labels WHERE id = 2"))
	}
}
