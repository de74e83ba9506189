package drift

import (
	"context"
	"embed"
	"maps"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// format1Queries has the queries of format version 1, by scope. They never change.
//
//go:embed format1
var format1Queries embed.FS

func readFormat1Digests(ctx context.Context, conn *pgx.Conn, scope Scope) (Digests, error) {
	query, err := format1Queries.ReadFile("format1/" + string(scope) + ".sql")
	if err != nil {
		return nil, err
	}
	rows, err := introspect.QueryCatalog(ctx, conn, ignoreTimeWrappers(string(query)), pgx.RowToStructByPos[struct{ Object, Digest string }])
	digests := Digests{}
	for _, row := range rows {
		digests[row.Object] = row.Digest
	}
	return digests, err
}

// UpgradeRecords adds the upgrade's own changes to the shard's records, and converts them if hasFormat1.
// A change that preceded it is still reported. It is idempotent.
func UpgradeRecords(ctx context.Context, conn *pgx.Conn, hasFormat1 bool) error {
	var hasRecords bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.recorded_schema') IS NOT NULL").Scan(&hasRecords); err != nil || !hasRecords {
		return err
	}
	var records map[Scope]Digests
	err := conn.QueryRow(ctx, `SELECT jsonb_object_agg(scope, digests) FROM pgrekey.recorded_schema
		WHERE scope IN ('shard', 'schema', 'stream')`).Scan(&records)
	for scope, recorded := range records {
		if err == nil {
			err = upgradeRecord(ctx, conn, scope, recorded, hasFormat1)
		}
	}
	return err
}

func upgradeRecord(ctx context.Context, conn *pgx.Conn, scope Scope, recorded Digests, hasFormat1 bool) error {
	upgraded, err := ReadDigests(ctx, conn, scope)
	present := maps.Clone(upgraded) // In the format of the record.
	if err == nil && hasFormat1 {
		present, err = readFormat1Digests(ctx, conn, scope)
	}
	if err != nil {
		return err
	}
	objects := maps.Clone(present)
	maps.Copy(objects, recorded)
	for object := range objects {
		isReplacedByUpgrade := scope == ScopeShard && (strings.HasPrefix(object, "trigger ") || hasFormat1 && strings.HasPrefix(object, "sequence "))
		if recorded[object] != present[object] && !isReplacedByUpgrade {
			upgraded[object] = recorded[object]
		}
	}
	maps.DeleteFunc(upgraded, func(_, digest string) bool { return digest == "" }) // Those objects were created after the record.
	_, err = conn.Exec(ctx, "UPDATE pgrekey.recorded_schema SET digests = $2 WHERE scope = $1", scope, upgraded)
	return err
}

// UpgradeSum returns the present sum of ScopeSchema if format1Sum is that of the same definitions, and else format1Sum.
func UpgradeSum(ctx context.Context, conn *pgx.Conn, format1Sum string) (string, error) {
	digests, err := readFormat1Digests(ctx, conn, ScopeSchema)
	if err != nil || digests.ComputeSum() != format1Sum {
		return format1Sum, err
	}
	digests, err = ReadDigests(ctx, conn, ScopeSchema)
	return digests.ComputeSum(), err
}
