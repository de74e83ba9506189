package drift

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// aliasScope names the row of pgrekey.recorded_schema that has the result of ReadVersion for some catalog hashes.
const aliasScope = "version_aliases"

//go:embed version.sql
var versionTemplate string

// readCatalogHash disregards the indexes with the qualified names omittedIndexes.
func readCatalogHash(ctx context.Context, conn *pgx.Conn, omittedIndexes []string) (string, error) {
	query := strings.Replace(versionTemplate, ":omitted_indexes", sqltext.FormatTextArray(omittedIndexes)+"::regclass[]", 1)
	hashes, err := introspect.QueryCatalog(ctx, conn, query, pgx.RowTo[int])
	if err != nil {
		return "", fmt.Errorf("read the catalog version: %w", err)
	}
	return strconv.Itoa(hashes[0]), nil
}

func resolveAlias(ctx context.Context, conn *pgx.Conn, hash string) (version int32, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce((SELECT digests ->> $2::text FROM pgrekey.recorded_schema WHERE scope = $1), $2)::integer",
		aliasScope, hash).Scan(&version)
	return version, err
}

// ReadVersion returns a value that every DDL statement on the application's objects changes, also one that is
// undone later, unless KeepVersion was called in its transaction. It is much cheaper than Check. The shard has a record.
func ReadVersion(ctx context.Context, conn *pgx.Conn) (int32, error) {
	hash, err := readCatalogHash(ctx, conn, nil)
	if err != nil {
		return 0, err
	}
	return resolveAlias(ctx, conn, hash)
}

// KeepVersion makes the open transaction of ddlConn, which has run all its DDL, leave ReadVersion unchanged whether it commits or not.
// builtIndexes names the indexes that belong to it but were committed before. adminConn is outside a transaction.
//
// The version without the transaction is read last. So it includes any other DDL that the hash in the transaction includes.
func KeepVersion(ctx context.Context, ddlConn, adminConn *pgx.Conn, builtIndexes []string) error {
	var hasRecord bool
	err := adminConn.QueryRow(ctx, "SELECT to_regclass('pgrekey.recorded_schema') IS NOT NULL").Scan(&hasRecord)
	if err != nil || !hasRecord {
		return err
	}
	nextHash, err := readCatalogHash(ctx, ddlConn, nil)
	if err != nil {
		return err
	}
	earlierHash, err := readCatalogHash(ctx, adminConn, builtIndexes)
	if err != nil || earlierHash == nextHash {
		return err
	}
	version, err := resolveAlias(ctx, adminConn, earlierHash)
	if err != nil {
		return err
	}
	_, err = adminConn.Exec(ctx, "INSERT INTO pgrekey.recorded_schema VALUES ($1, $2) ON CONFLICT (scope) DO UPDATE SET digests = $2",
		aliasScope, map[string]int32{earlierHash: version, nextHash: version})
	return err
}
