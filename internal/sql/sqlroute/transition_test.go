package sqlroute_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_CheckDivisible(t *testing.T) {
	t.Parallel()
	tables := listTestTables()
	tables[slices.IndexFunc(tables, func(table catalog.Table) bool { return table.Name == "invoices" })].PrimaryKey = []string{"id"}
	shardMap := createMap(t, tables, stateNoMove)
	for isDivisible, bodies := range map[bool][]string{
		true: {
			"INSERT INTO lines SELECT * FROM changed",
			"INSERT INTO lines (customer_id, total) SELECT customer_id, sum(total) FROM changed GROUP BY 1",
			"IF EXISTS (SELECT FROM changed c GROUP BY c.customer_id HAVING sum(total) <> 0) THEN RAISE 'unbalanced'; END IF",
			"FOR item IN SELECT * FROM changed LOOP INSERT INTO lines VALUES (item.id); END LOOP",
			"FOR item IN TABLE changed LOOP payload := CASE WHEN true THEN item.id ELSE 0 END; PERFORM pg_notify('a', payload); END LOOP",
			"IF NOT EXISTS (SELECT 1 FROM changed) THEN RETURN NULL; END IF; PERFORM pg_notify('a', TG_TABLE_NAME)",
			"IF TG_OP = 'DELETE' THEN INSERT INTO lines TABLE changed; ELSIF current_user = 'a' THEN RAISE 'denied'; END IF",
			"IF EXISTS (SELECT FROM changed LIMIT 1) THEN DELETE FROM lines WHERE id IN (SELECT DISTINCT id FROM changed); END IF",
			"WITH large AS (SELECT * FROM changed WHERE total > 1) INSERT INTO lines SELECT large.* FROM large LEFT JOIN currencies ON true",
			"INSERT INTO lines SELECT n.* FROM changed o JOIN added n ON n.id = o.id WHERE n.total <> o.total",
			"INSERT INTO lines SELECT 1 FROM changed FULL JOIN added USING (id)",
			"INSERT INTO lines SELECT 1 FROM changed o, added n WHERE (o.customer_id, o.total) = (n.customer_id, n.id)",
			"PERFORM FROM changed WHERE total < 0; IF FOUND THEN RAISE EXCEPTION 'negative'; END IF",
		},
		false: {
			"INSERT INTO lines VALUES (1)",
			"EXECUTE 'INSERT INTO lines SELECT count(*) FROM ' || 'changed'",
			"PERFORM write_line()",
			"INSERT INTO lines SELECT DISTINCT currency FROM changed",
			"INSERT INTO lines SELECT cardinality(ARRAY(SELECT id FROM changed))",
			"INSERT INTO lines SELECT 1 WHERE EXISTS (SELECT FROM changed)",
			"INSERT INTO lines SELECT id FROM currencies LEFT JOIN changed ON code = currency",
			"INSERT INTO lines SELECT id FROM changed UNION ALL SELECT 0",
			"INSERT INTO lines SELECT customer_id % 2, count(*) FROM changed GROUP BY 1",
			"INSERT INTO lines SELECT 1 FROM changed, added",
			"INSERT INTO lines SELECT 1 FROM changed o JOIN added n ON n.id = o.total",
			"INSERT INTO lines SELECT 1 FROM changed o JOIN added n ON n.id = o.id + 1",
			"INSERT INTO lines SELECT 1 FROM changed o JOIN added n ON n.id = o.id OR n.total = o.total",
			"INSERT INTO lines SELECT 1 FROM changed o JOIN added n ON NOT n.id = o.id",
			"INSERT INTO lines SELECT 1 FROM changed o, added n, currencies c WHERE n.id = c.id AND n.id = n.id",
			"INSERT INTO lines SELECT 1 FROM changed o CROSS JOIN added n LEFT JOIN currencies ON n.id = o.id",
			"INSERT INTO lines SELECT 1 FROM (SELECT total AS id FROM changed) o JOIN added USING (id)",
			"INSERT INTO lines SELECT 1 FROM changed o (total, id) JOIN added USING (id)",
			"INSERT INTO lines SELECT count(*) FROM (SELECT total AS customer_id FROM changed) s GROUP BY customer_id",
			"INSERT INTO lines SELECT 1 FROM changed JOIN added USING (total)",
			"WITH renamed AS (TABLE changed) INSERT INTO lines SELECT 1 FROM renamed a JOIN renamed b USING (id)",
			"IF NOT EXISTS (SELECT FROM changed) THEN RAISE 'no row'; END IF",
			"IF EXISTS (SELECT FROM changed) THEN INSERT INTO lines VALUES (1); END IF",
			"PERFORM FROM changed; IF NOT FOUND THEN RAISE 'no row'; END IF",
			"FOR item IN SELECT * FROM changed LOOP SELECT row_total + 1 INTO row_total; END LOOP",
			"FOR item IN SELECT * FROM changed LOOP INSERT INTO lines VALUES (item.id); EXIT; END LOOP",
			"FOR item IN TABLE changed LOOP IF is_second THEN RAISE 'too many'; END IF; is_second := true; END LOOP",
			"OPEN rows FOR SELECT * FROM changed",
			"IF (SELECT count(*) FROM changed) > 3 THEN RAISE 'too many'; END IF",
			"SELECT id INTO STRICT first_id FROM changed",
			"IF EXISTS (SELECT FROM changed OFFSET 3) THEN RAISE 'too many'; END IF",
			"IF EXISTS (SELECT FROM changed a JOIN changed b USING (total)) THEN RAISE 'equal'; END IF",
			"IF EXISTS (SELECT FROM changed GROUP BY currency HAVING count(*) > 3) THEN RAISE 'too many'; END IF",
			"FOR item IN SELECT * FROM changed LOOP row_total := row_total + 1; END LOOP",
			"PERFORM FROM changed; GET DIAGNOSTICS row_total = ROW_COUNT",
		},
	} {
		for _, body := range bodies {
			planner := sqlroute.NewPlanner()
			planner.SetDefinitions(&catalog.Definitions{
				Functions: []catalog.Function{
					{Name: "f", Language: "plpgsql", Body: "BEGIN " + body + "; RETURN NULL; END"},
					{Name: "write_line", Language: "sql", Body: "INSERT INTO lines VALUES (1)"},
				},
				ImplicitCode: []catalog.ImplicitCode{
					{
						Kind: "trigger", Table: `"public"."invoices"`, SQL: "f()",
						TransitionTables: []string{"changed", "added"}, Events: catalog.Events,
					},
				},
			})
			plan, err := planner.GetPlan(shardMap, defaultSearchPath, "DELETE FROM invoices")
			require.NoError(t, err)
			err = plan.CheckDivisible(sqlroute.Division{ShardMap: shardMap, HasRowsInSeveralParts: true})
			assert.Equal(t, isDivisible, err == nil, body)
			if strings.Contains(body, "USING (id)") {
				plan, err = planner.GetPlan(shardMap, defaultSearchPath, "UPDATE invoices SET id = id + 1")
				require.NoError(t, err)
				assert.Error(t, plan.CheckDivisible(sqlroute.Division{ShardMap: shardMap, HasRowsInSeveralParts: true}), body)
			}
		}
	}
}
