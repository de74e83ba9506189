package schemacopy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// ownedObjectsSQL has objects of two ordinary roles that cannot create anything themselves.
const ownedObjectsSQL = `SET search_path = public; CREATE ROLE "Second" IN ROLE pg_monitor; GRANT CREATE ON SCHEMA public TO PUBLIC;
	CREATE ACCESS METHOD other_heap TYPE TABLE HANDLER heap_tableam_handler;
	SET ROLE app;
	CREATE DOMAIN amount AS int CHECK (VALUE > 0);
	CREATE TABLE a (id serial PRIMARY KEY, total amount, "x; Type: ACL; Schema: y" int);
	COMMENT ON TABLE a IS 'comment';
	CREATE TABLE b (id int GENERATED ALWAYS AS IDENTITY, a_id int REFERENCES a) USING other_heap;
	CREATE TABLE "c; Type: ACL; Schema: -; Owner: pgrekey_admin" (id serial) USING other_heap;
	CREATE TABLE d (id serial PRIMARY KEY) PARTITION BY RANGE (id);
	CREATE TABLE e PARTITION OF d DEFAULT;
	CREATE VIEW f AS SELECT id, total FROM a GROUP BY id;
	CREATE MATERIALIZED VIEW g AS SELECT id FROM a;
	CREATE STATISTICS h ON id, (total + 1) FROM a;
	CREATE POLICY i ON a USING (total > 1);
	CREATE RULE j AS ON DELETE TO b DO INSTEAD NOTHING;
	CREATE AGGREGATE k (int) (SFUNC = int4pl, STYPE = int, INITCOND = 0);
	CREATE PROCEDURE l() BEGIN ATOMIC DELETE FROM a; END;
	RESET ROLE;
	CREATE FUNCTION m(int) RETURNS int LANGUAGE internal AS 'int4abs';
	CREATE FUNCTION n() RETURNS int LANGUAGE sql LEAKPROOF AS 'SELECT 1';
	ALTER FUNCTION m OWNER TO app; ALTER FUNCTION n OWNER TO app; ALTER TABLE e OWNER TO "Second";
	CREATE ROLE "x; Owner: pgrekey_admin" ROLE pgrekey_restricted; CREATE ROLE U&"two\000alines" ROLE pgrekey_restricted;
	CREATE SCHEMA U&"o\000dp; Schema: s";
	CREATE TABLE q (id serial PRIMARY KEY); ALTER TABLE q OWNER TO "x; Owner: pgrekey_admin";
	CREATE TABLE U&"o\000dp; Schema: s".r (id serial PRIMARY KEY); ALTER TABLE U&"o\000dp; Schema: s".r OWNER TO U&"two\000alines";
	REVOKE ALL ON SCHEMA public FROM PUBLIC`

func TestCreateTables_ReproducesTheObjectsOfOrdinaryRoles(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		servers := postgrestest.StartServers(t, 2)
		executeSQL(t, servers[0].Connect(t), ownedObjectsSQL)
		schema, target := dumpSchema(t, servers[0]), servers[1].Connect(t)
		require.NoError(t, createTables(t, servers[1], schema))
		for _, statement := range schema.PostData {
			executeSQL(t, target, statement.SQL)
		}
		require.Equal(t, dumpServer(t, servers[0]), dumpServer(t, servers[1]))
	})
}
