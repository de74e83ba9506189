package workflow

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// checkSecretReaders returns a *refusal.Error if a login on one of shards has got the rights to hide its writes since the plan.
func (d *driver) checkSecretReaders(ctx context.Context, shards []string) error {
	ctx, cancel := context.WithTimeout(ctx, catalogVersionTimeout)
	defer cancel()
	return d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		problems, err := preflight.ListSecretReaders(ctx, conn)
		if len(problems) > 0 {
			return &refusal.Error{Problems: problems, Operation: "the cut"}
		}
		return err
	})
}
