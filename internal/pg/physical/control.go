package physical

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
)

const controlFileName = "global/pg_control"

// The offsets of the fields of ControlFileData, in versions 15 to 18. That of the checksum differs between them.
const (
	stateOffset, recoveryLSNOffset, recoveryTimelineOffset = 16, 136, 144
	walLogHintsOffset, standbyLimitsOffset                 = 176, 180
	minChecksumOffset, maxControlBytes                     = 256, 512
	stateShutDownInRecovery, stateInArchiveRecovery        = 2, 5
	stateShutDown                                          = 1
)

// StandbyLimitNames are the settings that must not be lower on a standby than in its control file, in that file's order.
var StandbyLimitNames = []string{
	"max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction",
}

// primaryStates are DB_SHUTDOWNED, DB_SHUTDOWNING and DB_IN_PRODUCTION.
var primaryStates = []uint32{1, 3, 6}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// findChecksumOffset fails if content was read during a write.
func findChecksumOffset(content []byte) (int, error) {
	for offset := minChecksumOffset; offset+4 <= min(len(content), maxControlBytes); offset += 4 {
		if crc32.Checksum(content[:offset], castagnoliTable) == binary.NativeEndian.Uint32(content[offset:]) {
			return offset, nil
		}
	}
	return 0, errors.New(controlFileName + " has no valid checksum")
}

// setRecoveryPoint changes the content of a control file as pg_rewind does: the server is consistent only once it has replayed point.
func setRecoveryPoint(content []byte, point Position) error {
	checksumOffset, err := findChecksumOffset(content)
	if err != nil {
		return err
	}
	binary.NativeEndian.PutUint32(content[stateOffset:], stateInArchiveRecovery)
	binary.NativeEndian.PutUint64(content[recoveryLSNOffset:], point.LSN)
	binary.NativeEndian.PutUint32(content[recoveryTimelineOffset:], point.Timeline)
	binary.NativeEndian.PutUint32(content[checksumOffset:], crc32.Checksum(content[:checksumOffset], castagnoliTable))
	return nil
}

func (d Directory) readControlFile() ([]byte, error) {
	content, err := os.ReadFile(d.getPath(controlFileName))
	if err == nil {
		_, err = findChecksumOffset(content)
	}
	return content, err
}

// Origin says which server wrote a data directory last.
type Origin struct {
	SystemID uint64
	// WasPrimary is false for a standby, and for a base backup that has not been started.
	WasPrimary bool
	// HasWALLogHints is the wal_log_hints of the last primary. pg_resetwal clears it.
	HasWALLogHints bool
}

// ReadOrigin can fail while a server writes the control file.
func (d Directory) ReadOrigin() (Origin, error) {
	content, err := d.readControlFile()
	if err != nil {
		return Origin{}, err
	}
	isPrimaryState := slices.Contains(primaryStates, binary.NativeEndian.Uint32(content[stateOffset:]))
	return Origin{
		SystemID: binary.NativeEndian.Uint64(content), WasPrimary: isPrimaryState && !fileutil.IsPresent(d.getPath("backup_label")),
		HasWALLogHints: content[walLogHintsOffset] != 0,
	}, nil
}

// IsShutDown reports whether the control file is readable, and is that of a primary after a clean shutdown.
func (d Directory) IsShutDown() bool {
	content, err := d.readControlFile()
	return err == nil && binary.NativeEndian.Uint32(content[stateOffset:]) == stateShutDown
}

// ReadStandbyLimits returns the value of each of StandbyLimitNames on the primary whose WAL the directory has replayed.
func (d Directory) ReadStandbyLimits() (map[string]int64, error) {
	content, err := d.readControlFile()
	if err != nil {
		return nil, err
	}
	limits := map[string]int64{}
	for index, name := range StandbyLimitNames {
		limits[name] = int64(binary.NativeEndian.Uint32(content[standbyLimitsOffset+4*index:]))
	}
	return limits, nil
}

// ReadRecoveryPoint returns the position after which no WAL record has changed the files of a stopped standby.
func (d Directory) ReadRecoveryPoint() (Position, error) {
	content, err := d.readControlFile()
	if err != nil {
		return Position{}, err
	}
	order := binary.NativeEndian
	return Position{Timeline: order.Uint32(content[recoveryTimelineOffset:]), LSN: order.Uint64(content[recoveryLSNOffset:])}, nil
}

// ReadShutdownPoint is ReadRecoveryPoint, but fails unless the standby was shut down cleanly.
func (d Directory) ReadShutdownPoint() (Position, error) {
	content, err := d.readControlFile()
	if err != nil {
		return Position{}, err
	}
	if state := binary.NativeEndian.Uint32(content[stateOffset:]); state != stateShutDownInRecovery {
		return Position{}, fmt.Errorf("the standby was not shut down cleanly; %s has the state %d", controlFileName, state)
	}
	return d.ReadRecoveryPoint()
}

// AssignSystemID gives a stopped copy of a template its own system identifier. Like initdb's, it begins with the time.
// pg_resetwal must follow, because the WAL has the identifier too.
func (d Directory) AssignSystemID() error {
	content, err := os.ReadFile(d.getPath(controlFileName))
	if err != nil {
		return err
	}
	checksumOffset, err := findChecksumOffset(content)
	if err != nil {
		return err
	}
	binary.NativeEndian.PutUint64(content, uint64(time.Now().Unix())<<32|uint64(rand.Uint32())) //nolint:gosec // The time is positive.
	binary.NativeEndian.PutUint32(content[checksumOffset:], crc32.Checksum(content[:checksumOffset], castagnoliTable))
	return d.writeFile(controlFileName, content)
}

// writeFile does not sync the file.
func (d Directory) writeFile(name string, content []byte) error {
	file, err := d.openFile(name, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
