package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// A hint replaces a view with its query. Without one, PostgreSQL checks the view itself.
func TestRun_HintKeepsColumnPrivilegesOfView(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, 0, router.Options{}, "CREATE VIEW report AS SELECT customer_id, tenant_id, total AS amount FROM items")
	conn := c.openConnection()
	role := queryColumn[string](t, conn, "SELECT current_user::text")[0]
	executeSQL(t, c.admins[c.view.GetState().Map.Current.Shards[0]], fmt.Sprintf(`ALTER VIEW public.report OWNER TO current_user;
		REVOKE ALL ON public.report FROM %s; GRANT SELECT (customer_id, tenant_id) ON public.report TO %[1]s`, role))
	for query, expectedCode := range map[string]string{
		"SELECT count(*) FROM report":                                                        "",
		"SELECT tenant_id AS amount FROM report ORDER BY amount":                             "",
		"SELECT amount FROM report AS renamed (amount, tenant, hidden)":                      "",
		"SELECT (SELECT amount FROM (SELECT 1 AS amount) AS nearer) FROM report":             "",
		"SELECT other.* FROM report JOIN (SELECT 1 AS tenant_id) other USING (tenant_id)":    "",
		"SELECT amount FROM report":                                                          "42501",
		"SELECT * FROM report":                                                               "42501",
		"SELECT to_json(report) FROM report":                                                 "42501",
		"SELECT report.to_json FROM report":                                                  "42501",
		"SELECT tenant_id FROM report WHERE public.report.amount > 0":                        "42501",
		"SELECT tenant_id FROM report ORDER BY amount":                                       "42501",
		"SELECT hidden FROM report AS renamed (amount, tenant, hidden)":                      "42501",
		"SELECT (SELECT amount) FROM report":                                                 "42501",
		"SELECT 1 FROM report NATURAL JOIN (SELECT 1 AS amount) AS other":                    "42501",
		"SELECT third FROM (report CROSS JOIN (SELECT 1) other) AS j (first, second, third)": "42501",
	} {
		for _, hint := range []string{"", " /* pgrekey: customer_id=1 */"} {
			err := tryExecute(t, conn, query+hint)
			require.Equal(t, expectedCode, postgres.GetSQLState(err), "%s%s: %v", query, hint, err)
		}
	}
}
