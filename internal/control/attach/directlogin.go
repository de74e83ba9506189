package attach

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/shard/directclient"
)

// CheckDirectLogins adds a problem for each login of the old shard that is not in roles and would block the first cut.
func (i *Inspector) CheckDirectLogins(ctx context.Context, conn *pgx.Conn, shard string, roles []auth.Role) error {
	problems, err := directclient.ListUndeniableLogins(ctx, conn, roles)
	i.addProblems(shard, problems)
	return err
}
