package drift_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

func TestSchemaDigests_ListDifferences_IgnoresOnlyWhatADumpChanges(t *testing.T) {
	t.Parallel()
	conditions := []string{
		"status IN ('a', 'b, (c')", "status IN ('a', 'b')", "status NOT IN ('a', 'it''s')", "total::bigint = ANY (ARRAY[1, total]::int[]::bigint[])",
		"total BETWEEN 0 AND 9 AND tax > 0", "total BETWEEN 0 AND 9 OR tax > 0", "total >= 0 AND (total <= 9 OR tax > 0)",
		"NOT (total BETWEEN 0 AND 9) AND tax > 0", "NOT (total BETWEEN 0 AND 9 AND tax > 0)", "total NOT BETWEEN 0 AND 9 OR tax > 0",
		"(total, tax) = (1, 2) AND status IN ('a', 'b')", "total BETWEEN SYMMETRIC 9 AND tax OR tax > 0",
		"status = '((a AND b) AND c)'", "status = '(a AND b AND c)'",
	}
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		servers := postgrestest.StartServers(t, 2)
		original, restored := servers[0].Connect(t), servers[1].Connect(t)
		readDigests := func(conn *pgx.Conn, sql string) drift.SchemaDigests {
			require.NoError(t, conn.PgConn().Exec(t.Context(), sql).Close(), sql)
			digests, err := drift.RefreshSchemaDigests(t.Context(), conn, nil, drift.SchemaDigests{})
			require.NoError(t, err)
			return digests
		}
		const template = `CREATE TABLE public.%[1]s (status varchar(9), total int, tax int CONSTRAINT valid CHECK (%[2]s),
				is_open boolean GENERATED ALWAYS AS (%[2]s) STORED);
			CREATE INDEX ON public.%[1]s (tax) WHERE %[2]s; CREATE POLICY open ON public.%[1]s USING (%[2]s);
			CREATE VIEW public.open_%[1]s AS SELECT total FROM public.%[1]s WHERE %[2]s;`
		schema := `CREATE VIEW public.constants AS SELECT 'a'::text AS a, 'a'::varchar AS b, 1::bigint AS c, now() AS d, '{}'::int[] AS e
			UNION ALL SELECT 'b', 'b', NULL, NULL, NULL WHERE EXISTS (SELECT 'x') AND EXISTS (SELECT NULL);
			CREATE FUNCTION public.get_letter() RETURNS text BEGIN ATOMIC SELECT 'x'; END;`
		for index, condition := range conditions {
			schema += fmt.Sprintf(template, fmt.Sprint("invoices_", index), condition)
		}
		originalDigests := readDigests(original, schema)
		restoredDigests := readDigests(restored, postgrestest.DumpSchema(t, &original.Config().Config))
		require.NotEmpty(t, originalDigests.ListChanges(restoredDigests.Digests))
		require.Empty(t, originalDigests.ListDifferences(restoredDigests))

		var earlierDigests []drift.SchemaDigests
		for _, condition := range conditions {
			digests := readDigests(original, "DROP SCHEMA public CASCADE; CREATE SCHEMA public;"+fmt.Sprintf(template, "invoices", condition))
			for index, earlier := range earlierDigests {
				require.Len(t, digests.ListDifferences(earlier), 5, "%s and %s", conditions[index], condition)
			}
			earlierDigests = append(earlierDigests, digests)
		}
	})
}
