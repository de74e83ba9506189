package spareslot

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// stateFile is the layout of pg_replslot/NAME/state in PostgreSQL 15 on a 64-bit CPU. A blank field is zero.
type stateFile struct {
	Magic, Checksum, Version, Length uint32

	Name         [64]byte
	DatabaseOID  uint32
	_            [2]uint32 // persistency and xmin
	CatalogXmin  uint32
	RestartLSN   uint64
	_            uint64 // invalidated_at
	ConfirmedLSN uint64
	_            [9]byte // two_phase_at and two_phase
	Plugin       [64]byte
	_            [7]byte // padding
}

// WriteStateFile gives standby, which is stopped, a spare slot that starts at the end of the WAL of primary.
// A standby of version 15 cannot create a logical slot, but it loads this file when it starts, and can then advance the slot.
func WriteStateFile(ctx context.Context, primary *pgx.Conn, standby *postgres.Instance) error {
	content, err := buildStateFile(ctx, primary)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(standby.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	// PostgreSQL does not start with an incomplete slot, but it removes a directory with this suffix.
	const slotPath, temporarySuffix = "pg_replslot/" + Name, ".tmp"
	path := filepath.Join(postgres.DataDirectoryName, slotPath)
	temporaryPath := standby.GetDataPath(slotPath + temporarySuffix)
	err = errors.Join(root.MkdirAll(path+temporarySuffix, 0o700), postgres.SetOwner(temporaryPath),
		standby.WriteDataFile(slotPath+temporarySuffix+"/state", string(content)),
		fileutil.Sync(filepath.Join(temporaryPath, "state")), fileutil.Sync(temporaryPath))
	if err != nil {
		return err
	}
	return root.Rename(path+temporarySuffix, path)
}

func buildStateFile(ctx context.Context, primary *pgx.Conn) ([]byte, error) {
	const magic, version, checksumOffset, checksumEnd, headerLength = 0x1051CA1, 2, 4, 8, 16
	file := stateFile{Magic: magic, Version: version, Length: uint32(binary.Size(stateFile{}) - headerLength)} //nolint:gosec // It is 184.
	copy(file.Name[:], Name)
	copy(file.Plugin[:], "pgoutput")
	err := primary.QueryRow(ctx, `SELECT oid, pg_snapshot_xmin(pg_current_snapshot())::xid, (pg_current_wal_insert_lsn() - '0/0')::bigint
		FROM pg_database WHERE datname = current_database()`).Scan(&file.DatabaseOID, &file.CatalogXmin, &file.RestartLSN)
	if err != nil {
		return nil, err
	}
	file.ConfirmedLSN = file.RestartLSN
	content, err := binary.Append(nil, binary.NativeEndian, file)
	if err == nil {
		binary.NativeEndian.PutUint32(content[checksumOffset:], crc32.Checksum(content[checksumEnd:], crc32.MakeTable(crc32.Castagnoli)))
	}
	return content, err
}
