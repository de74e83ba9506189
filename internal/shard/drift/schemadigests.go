package drift

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// SchemaDigests has the digests of ScopeSchema.
type SchemaDigests struct {
	Digests
	// relationOIDs has, by object, the relation that it belongs to, or 0.
	relationOIDs map[string]uint32
}

// RefreshSchemaDigests returns the present digests. It copies those of the tables that reuse covers from earlier. reuse may be nil.
func RefreshSchemaDigests(ctx context.Context, conn *pgx.Conn, reuse *introspect.Reuse, earlier SchemaDigests) (SchemaDigests, error) {
	rows, err := introspect.QueryChanges(ctx, conn, reuse, ignoreTimeWrappers(schemaQuery), pgx.RowToStructByPos[struct {
		Object, Digest string
		RelationOID    uint32
	}])
	if err != nil {
		return SchemaDigests{}, fmt.Errorf("read the object definitions: %w", err)
	}
	result := SchemaDigests{Digests{}, map[string]uint32{}}
	for _, row := range rows {
		result.Digests[row.Object], result.relationOIDs[row.Object] = row.Digest, row.RelationOID
	}
	err = applyOverrides(ctx, conn, result.Digests)
	for object, oid := range earlier.relationOIDs {
		if reuse.CoversRelation(oid) {
			result.Digests[object], result.relationOIDs[object] = earlier.Digests[object], oid
		}
	}
	return result, err
}
