package differential_test

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// compareMigrations runs DDL in the phase that a step has left. The later statements use its columns and tables.
func (c *comparison) compareMigrations(phase string) {
	g := c.generator
	if phase == "copying" {
		_, err := c.router.executeSQL(c.t.Context(), &statement{sql: "ALTER TABLE currencies DROP rate"})
		require.NotEmpty(c.t, c.findRefusal(err), err)
		return
	}
	isMoving, altered := phase == tempcluster.PhaseStreaming, &g.tables[g.IntN(len(g.tables))]
	read := &statement{sql: "SELECT * FROM " + altered.name + " WHERE id < 5", mode: modePrepared, mustBeRouted: true}
	c.compareStatement(read)

	added := selectOne(g.Rand, valueColumns...)
	added.name = fmt.Sprint("added_", c.totalCount)
	definition := added.name + " " + added.typeName
	if added.typeName != "quantity" || !isMoving { // A domain with a constraint rewrites the table.
		definition += g.selectText("", " DEFAULT '"+strings.ReplaceAll(selectOne(g.Rand, added.values...), "'", "''")+"'")
	} else {
		definition = added.name + " integer"
	}
	alter := "ALTER TABLE " + altered.name
	c.compareDDL("BEGIN", alter+" ADD undone integer DEFAULT 1", "SELECT sum(undone) FROM "+altered.name, "ROLLBACK",
		"BEGIN", alter+" ADD "+definition, "SAVEPOINT s", alter+" ADD "+definition, "ROLLBACK TO s", alter+" ALTER "+added.name+" DROP DEFAULT",
		"CREATE INDEX ON "+altered.name+" (total, id)", "SELECT count("+added.name+") FROM "+altered.name, "COMMIT",
		alter+" ADD UNIQUE (missing)", "CREATE INDEX CONCURRENTLY ON "+altered.name+" (currency)",
		"COMMENT ON TABLE "+altered.name+" IS 'altered'")
	altered.columns = append(altered.columns, added)
	if !isMoving {
		renamed := &altered.columns[0]
		c.compareDDL(alter+" ALTER total SET NOT NULL, ADD CHECK (total > 50)", alter+" ADD dropped_later integer", alter+" DROP dropped_later",
			alter+" RENAME "+renamed.name+" TO re"+renamed.name)
		renamed.name = "re" + renamed.name
	}
	c.compareDDL(fmt.Sprintf("ALTER TABLE currencies ADD %s integer DEFAULT 1", added.name))
	_, err := c.router.executeSQL(c.t.Context(), &statement{sql: "ALTER TABLE currencies ADD created timestamptz DEFAULT pg_postmaster_start_time()"})
	require.ErrorContains(c.t, err, `the rows of reference table "public"."currencies" differ`)
	if g.IntN(2) == 0 {
		c.compareTableCreation()
	}

	// Both sides refuse a statement whose result has changed. The reference has not prepared those that the router refused.
	require.Equal(c.t, "0A000", c.compareStatement(read).SQLState)
	c.compareStatement(&statement{sql: "DEALLOCATE ALL"})
	clear(c.router.preparedNames)
	clear(c.reference.preparedNames)
}

func (c *comparison) compareDDL(statements ...string) {
	for _, sql := range statements {
		c.compareStatement(&statement{sql: sql, mode: selectOne(c.generator.Rand, modeSimple, modeUnnamed), mustBeRouted: true})
	}
}

func (c *comparison) compareTableCreation() {
	g := c.generator
	name, start := fmt.Sprint("table_", len(g.tables)), len(g.sql)
	g.addTable(g.Rand, name, true)
	script := strings.ReplaceAll(g.sql[start:], "ALTER TABLE "+name+" DROP dropped;", "")
	require.Empty(c.t, c.compareStatement(&statement{sql: "SET LOCAL pgrekey.assume_unique = 'all';" + script, mustBeRouted: true}).SQLState)
}
