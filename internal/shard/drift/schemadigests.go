package drift

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// SchemaDigests has the digests of ScopeSchema.
type SchemaDigests struct {
	Digests
	// relationOIDs has, by object, the relation that it belongs to, or 0.
	relationOIDs map[string]uint32
	// respelledHashes has, by object, a hash of the result of respellDefinition. It omits the definitions that a dump cannot change.
	respelledHashes map[string][sha256.Size]byte
}

// IsRespelling reports whether object has the same definition in d and other, apart from what a dump and a restore change.
func (d SchemaDigests) IsRespelling(other SchemaDigests, object string) bool {
	hash, exists := d.respelledHashes[object]
	return exists && hash == other.respelledHashes[object]
}

// ListDifferences is ListChanges for the digests of two shards, of which one can be a copy.
func (d SchemaDigests) ListDifferences(other SchemaDigests) []string {
	own := maps.Clone(d.Digests)
	for object := range own {
		if d.IsRespelling(other, object) {
			own[object] = other.Digests[object]
		}
	}
	return own.ListChanges(other.Digests)
}

// RefreshSchemaDigests returns the present digests. It copies those of the tables that reuse covers from earlier. reuse may be nil.
func RefreshSchemaDigests(ctx context.Context, conn *pgx.Conn, reuse *introspect.Reuse, earlier SchemaDigests) (SchemaDigests, error) {
	rows, err := introspect.QueryChanges(ctx, conn, reuse, ignoreTimeWrappers(schemaQuery), pgx.RowToStructByPos[struct {
		Object, Digest string
		RelationOID    uint32
		Text           string
	}])
	if err != nil {
		return SchemaDigests{}, fmt.Errorf("read the object definitions: %w", err)
	}
	result := SchemaDigests{Digests{}, map[string]uint32{}, map[string][sha256.Size]byte{}}
	for _, row := range rows {
		result.Digests[row.Object], result.relationOIDs[row.Object] = row.Digest, row.RelationOID
		if row.Text != "" {
			result.respelledHashes[row.Object] = sha256.Sum256([]byte(respellDefinition(row.Text)))
		}
	}
	err = applyOverrides(ctx, conn, result.Digests)
	for object, oid := range earlier.relationOIDs {
		if reuse.CoversRelation(oid) {
			result.Digests[object], result.relationOIDs[object] = earlier.Digests[object], oid
			if hash, exists := earlier.respelledHashes[object]; exists {
				result.respelledHashes[object] = hash
			}
		}
	}
	return result, err
}
