package fence_test

import (
	"context"
	"fmt"
	"maps"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// respelledSchema has conditions that PostgreSQL deparses differently after a dump.
const respelledSchema = `SET search_path = public;
	CREATE TYPE color AS ENUM ('red', 'blue');
	CREATE FUNCTION is_valid(text) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT true';
	CREATE DOMAIN code AS varchar CHECK (VALUE IN ('a', 'b') AND is_valid(VALUE));
	CREATE TABLE invoices (customer_id bigint PRIMARY KEY, status varchar, total int, tax int, colors color[], note text CHECK (is_valid(note)),
		is_open boolean DEFAULT (now()::varchar IN ('a', 'b')), is_known boolean DEFAULT is_valid('a'));
	CREATE INDEX ON invoices (is_valid(note));
	CREATE VIEW small AS SELECT customer_id, total, tax FROM invoices WHERE total BETWEEN 0 AND 9 AND tax > 0 AND colors <> '{red}';
	CREATE POLICY open ON invoices USING (status IN ('a', 'b')) WITH CHECK (status IN ('a', 'c'));
	ALTER TABLE invoices ENABLE ROW LEVEL SECURITY;
	CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
	CREATE TRIGGER keep_row BEFORE UPDATE ON invoices FOR EACH ROW WHEN (NEW.status IN ('a', 'b')) EXECUTE FUNCTION keep_row();
	CREATE RULE keep AS ON DELETE TO invoices WHERE OLD.status IN ('a', 'b') DO INSTEAD NOTHING;
	CREATE FUNCTION count_open(is_all boolean DEFAULT 'a'::varchar IN ('a', 'b')) RETURNS bigint
		RETURN (SELECT count(*) FROM invoices WHERE is_all OR status IN ('a', 'b'))`

// copiedShards has an original and a shard that was restored from its dump.
type copiedShards struct {
	t       *testing.T
	servers []*postgrestest.Server
	conns   []*pgx.Conn
}

func newCopiedShards(t *testing.T) *copiedShards {
	t.Helper()
	c := &copiedShards{t: t, servers: postgrestest.StartServers(t, 2)}
	c.conns = []*pgx.Conn{c.servers[0].Connect(t), c.servers[1].Connect(t)}
	c.runSQL(c.conns[:1], respelledSchema)
	c.runSQL(c.conns[1:], postgrestest.DumpSchema(t, &c.conns[0].Config().Config))
	c.runSQL(c.conns, "RESET ALL; SET search_path = public")
	tables, err := introspect.ReadTables(t.Context(), c.conns[0], nil)
	require.NoError(t, err)
	layout, err := placement.CreateUniformLayout(1, 2, []string{"customer_id"}, tables)
	require.NoError(t, err)
	for index, conn := range c.conns {
		require.NoError(t, fence.InstallSchema(t.Context(), conn, &shardmap.Map{Epoch: 1, Tables: tables, Current: layout}, layout.Shards[index]))
	}
	return c
}

func (c *copiedShards) runSQL(conns []*pgx.Conn, sql string) {
	c.t.Helper()
	for _, conn := range conns {
		_, err := conn.Exec(c.t.Context(), sql)
		require.NoError(c.t, err, sql)
	}
}

func (c *copiedShards) alignShards(areCopies bool) {
	c.t.Helper()
	conns := map[string]*pgx.Conn{"original": c.conns[0], "copy": c.conns[1]}
	alignment := fence.SQLAlignment{Shards: []string{"original", "copy"}}
	alignment.RunOnPrimaries = func(ctx context.Context, shards []string, run func(context.Context, *pgx.Conn, string) error) error {
		for _, shard := range shards {
			require.NoError(c.t, run(ctx, conns[shard], shard))
		}
		return nil
	}
	if areCopies {
		alignment.CheckCopy = func(context.Context, *pgx.Conn) error { return nil }
	}
	require.NoError(c.t, alignment.AlignShards(c.t.Context()))
}

func (c *copiedShards) readObjects(index int) map[string]catalog.Object {
	c.t.Helper()
	objects, err := fence.ReadObjects(c.t.Context(), c.conns[index])
	require.NoError(c.t, err)
	return objects
}

func TestSQLAlignment_EqualObjectsHaveEqualDigests(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		c := newCopiedShards(t)
		c.alignShards(false)
		for _, name := range []string{"invoices", "small", "count_open", catalog.TypeCodeName} {
			require.NotEqual(t, c.readObjects(0)[name].Digest, c.readObjects(1)[name].Digest, "%s is equal without evidence", name)
		}
		c.alignShards(true)
		require.Equal(t, c.readObjects(0), c.readObjects(1))

		locker := []*pgx.Conn{c.servers[1].Connect(t)}
		c.runSQL(locker, "BEGIN; LOCK public.invoices, public.small")
		c.runSQL(c.conns, "SET lock_timeout = '1s'")
		require.Equal(t, c.readObjects(0), c.readObjects(1))
		_, err := introspect.ReadDefinitions(t.Context(), c.conns[1])
		require.NoError(t, err, "the definitions need no table lock")
		c.runSQL(locker, "ROLLBACK")

		for _, ddl := range []string{
			"ALTER TABLE invoices RENAME total TO swapped; ALTER TABLE invoices RENAME tax TO total; ALTER TABLE invoices RENAME swapped TO tax",
			"ALTER TABLE invoices RENAME status TO state",
			"ALTER VIEW small RENAME total TO amount",
			"ALTER TYPE color RENAME VALUE 'red' TO 'green'",
			"ALTER FUNCTION is_valid RENAME TO is_allowed",
			"ALTER POLICY open ON invoices WITH CHECK (state IN ('a', 'd'))",
			"CREATE OR REPLACE TRIGGER keep_row BEFORE INSERT ON invoices FOR EACH ROW WHEN (NEW.state IN ('a', 'b')) EXECUTE FUNCTION keep_row()",
			"CREATE OR REPLACE VIEW small AS SELECT customer_id, total AS amount, tax FROM invoices",
		} {
			earlierObjects := c.readObjects(1)
			c.runSQL(c.conns[:1], ddl)
			require.False(t, maps.Equal(earlierObjects, c.readObjects(0)), "a record hides %s", ddl)
			c.alignShards(false)
			require.Equal(t, earlierObjects, c.readObjects(1), "the copy has adopted %s", ddl)
			c.runSQL(c.conns[1:], ddl)
			c.alignShards(false)
			require.Equal(t, c.readObjects(0), c.readObjects(1), ddl)
		}
	})
}

func TestFormatObjectAssertion_AcceptsOnlyKnownUniqueIndexes(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	formatAssertion := func() string {
		objects, err := fence.ReadObjects(t.Context(), s.conn)
		require.NoError(t, err)
		return fence.FormatObjectAssertion(fmt.Sprintf(`{"invoices": %q}`, objects["invoices"].Digest))
	}
	withoutIndex := formatAssertion()
	s.requireCode("", s.conn, "CREATE UNIQUE INDEX totals ON public.invoices (id, total)")
	withIndex := formatAssertion()
	s.requireCode(fence.CodeFrozen, s.conn, withoutIndex)
	s.requireCode("", s.conn, "DROP INDEX public.totals")
	s.requireCode("", s.conn, withIndex)
	s.requireCode("", s.conn, "CREATE UNIQUE INDEX ON public.invoices (tenant_id)")
	s.requireCode(fence.CodeFrozen, s.conn, withIndex)
}

func TestFormatObjectAssertion_BoundsPreparedChecks(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	for index := range 300 {
		s.requireCode("", s.conn, fence.FormatObjectAssertion(fmt.Sprintf(`{"alias_%d": ""}`, index)))
	}
	var checkCount int
	require.NoError(t, s.conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_prepared_statements WHERE name ^@ 'pgrekey_objects_'").Scan(&checkCount))
	require.Equal(t, 256, checkCount)
}
