// Package mapcopy stores a copy of the map in a shard's table pgrekey.map_copy. Package maprestore describes its use.
package mapcopy

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Writer writes one copy to any number of shards.
type Writer struct {
	epoch, version int64
	content        []byte
}

// NewWriter encodes mapCopy.
func NewWriter(mapCopy *maprestore.Copy) (*Writer, error) {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	if err := errors.Join(json.NewEncoder(compressor).Encode(mapCopy), compressor.Close()); err != nil {
		return nil, fmt.Errorf("encode the map of epoch %d: %w", mapCopy.Map.Epoch, err)
	}
	return &Writer{epoch: mapCopy.Map.Epoch, version: mapCopy.GetVersion(), content: compressed.Bytes()}, nil
}

// WriteCopy succeeds when shard and its standbys have the copy or a newer one. It fails if the map was restored meanwhile.
func (w *Writer) WriteCopy(ctx context.Context, conn *pgx.Conn, shard string) error {
	return postgres.ExecuteDurably(conn.PgConn(), func() error {
		tag, err := conn.Exec(ctx, `UPDATE pgrekey.map_copy SET version = greatest(version, $1),
			shard = CASE WHEN version <= $1 THEN $2 ELSE shard END, content = CASE WHEN version <= $1 THEN $3 ELSE content END
			WHERE restored_epoch <= $4`, w.version, shard, w.content, w.epoch)
		if err == nil && tag.RowsAffected() == 0 {
			return fmt.Errorf("a restored map has replaced that of epoch %d", w.epoch)
		}
		return err
	})
}

// HasTable is false for a database without a fence, and for one of release 0.1.
func HasTable(ctx context.Context, conn *pgx.Conn) (exists bool, err error) {
	err = conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.map_copy') IS NOT NULL").Scan(&exists)
	return exists, err
}

// Header describes the copy of one shard. It is zero if there is none.
type Header struct {
	Shard string
	// Version is maprestore.Copy.GetVersion.
	Version int64
	// Epoch is that of the copy or of a later restore.
	Epoch int64
}

// ReadHeader returns the header of the shard's copy.
func ReadHeader(ctx context.Context, conn *pgx.Conn) (header Header, err error) {
	if exists, err := HasTable(ctx, conn); err != nil || !exists {
		return header, err
	}
	rows, _ := conn.Query(ctx, "SELECT shard, version, greatest(version / 2, restored_epoch) FROM pgrekey.map_copy")
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[Header])
}

// ReadCopy requires that the shard has a copy.
func ReadCopy(ctx context.Context, conn *pgx.Conn) (*maprestore.Copy, error) {
	var content []byte
	if err := conn.QueryRow(ctx, "SELECT content FROM pgrekey.map_copy").Scan(&content); err != nil {
		return nil, err
	}
	decoded := &maprestore.Copy{Map: &shardmap.Map{}}
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(decoded)
	}
	if version := decoded.Map.FormatVersion; version > shardmap.FormatVersion {
		return nil, fmt.Errorf("pgrekey.map_copy has format version %d, not %d; run the release that wrote it", version, shardmap.FormatVersion)
	} else if err != nil {
		return nil, fmt.Errorf("decode pgrekey.map_copy: %w", err)
	}
	return decoded, nil
}

// RevokeEpochs makes the shard refuse the copies and the cuts of the epochs before restoredEpoch, and returns the version of its last copy.
// It changes nothing that a router's statement reads. The lock on shard_state waits for a running step of a cut.
func RevokeEpochs(ctx context.Context, conn *pgx.Conn, restoredEpoch int64) (version int64, err error) {
	err = postgres.ExecuteDurably(conn.PgConn(), func() error {
		return conn.QueryRow(ctx, `UPDATE pgrekey.map_copy SET restored_epoch = greatest(restored_epoch, $1)
			FROM (SELECT FROM pgrekey.shard_state FOR NO KEY UPDATE) AS locked RETURNING version`, restoredEpoch).Scan(&version)
	})
	return version, err
}
