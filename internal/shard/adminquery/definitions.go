package adminquery

import (
	"context"
	"errors"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// readChangedDefinitions reads the version and the stamp first, so that neither is later than the definitions.
func readChangedDefinitions(ctx context.Context, conn *pgx.Conn, request Request) (result Result, err error) {
	if result.SchemaVersion, err = fence.ReadSchemaVersion(ctx, conn); err != nil {
		return Result{}, err
	}
	if result.Stamp, err = drift.ReadStamp(ctx, conn); err != nil {
		return Result{}, err
	}
	sqlHash, err := fence.ReadSQLHash(ctx, conn)
	if err != nil {
		return Result{}, err
	}
	if result.Shard, result.Stamp = request.Shard, result.Stamp+" "+sqlHash; result.Stamp == request.KnownStamp {
		return result, nil
	}
	earlierObjects, err := fence.ReadObjects(ctx, conn)
	if err != nil {
		return Result{}, err
	}
	if result.Definitions, err = introspect.ReadDefinitions(ctx, conn); err != nil {
		return Result{}, err
	}
	if result.Definitions.Objects, err = fence.ReadObjects(ctx, conn); err != nil {
		return Result{}, err
	}
	if !maps.Equal(earlierObjects, result.Definitions.Objects) {
		return Result{}, errors.New("DDL has changed the definitions during their read")
	}
	return result, nil
}
