package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// mixedOwnersQuery returns a problem for each pair of tables that only a superuser can link, of which
// another role owns one. postgres.FormatOwnerDDL could not keep that role's code from running as the superuser.
const mixedOwnersQuery = `
WITH relation AS (
    SELECT oid, formatted_name, relowner::regrole AS owner, relowner IN (` + postgres.SuperuserRolesQuery + `) AS is_superuser
    FROM application_relation WHERE relkind IN ('r', 'p')
)
SELECT DISTINCT format('table %s of superuser %s %s table %s of role %s, whose code would run as the superuser on the new shards',
        linking.formatted_name, linking.owner, verb, linked.formatted_name, linked.owner),
    format('run ALTER TABLE %s OWNER TO a role that is no superuser', linking.formatted_name)
FROM (SELECT conrelid, 'has a foreign key to', confrelid FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
      UNION ALL SELECT inhrelid, 'is a partition of', inhparent FROM pg_inherits
      UNION ALL SELECT inhparent, 'has as a partition', inhrelid FROM pg_inherits) AS link (linking_oid, verb, linked_oid)
JOIN relation AS linking ON linking.oid = linking_oid
JOIN relation AS linked ON linked.oid = linked_oid
WHERE linking.is_superuser AND NOT linked.is_superuser AND to_regrole('` + postgres.RestrictedRole + `') IS NOT NULL
ORDER BY 1`

func (s *source) checkOwners(ctx context.Context) error {
	problems, err := introspect.QueryCatalog(ctx, s.conn, mixedOwnersQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return fmt.Errorf("read the owners of the tables: %w", err)
	}
	s.unsupported = append(s.unsupported, problems...)
	return nil
}
