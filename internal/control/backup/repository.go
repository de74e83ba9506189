// Package backup takes base backups of all shards, sets restore points at which no transaction on several shards is partial,
// and recovers the shards to one. PostgreSQL's own programs and the operator's WAL archive do the work.
// See journal/decisions/restore-points.md.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Repository is a directory with base/NAME/SHARD for each complete base backup, and points/NAME.json for each restore point.
// Names are times, so they sort by age.
type Repository string

const (
	baseDirectoryName  = "base"
	pointDirectoryName = "points"
	pointSuffix        = ".json"
	// pointFormatVersion is that of the files of restore points.
	pointFormatVersion = 1
)

// Point is a restore point. Name is the recovery_target_name on each shard.
type Point struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	// BaseName is the base backup from which the point is reached. It is empty without a Repository.
	BaseName string       `json:"base,omitempty"`
	Shards   []ShardPoint `json:"shards"`
}

// ShardPoint is the position of a Point on one shard.
type ShardPoint struct {
	Shard string `json:"shard"`
	// Host is that of the primary, or empty for an attached shard.
	Host     string     `json:"host,omitempty"`
	Timeline uint32     `json:"timeline"`
	LSN      walpos.LSN `json:"lsn"`
}

func formatName(now time.Time) string { return now.UTC().Format("20060102T150405.000Z") }

// isEnding reports whether move, which may be nil, is removing its streams and fences.
func isEnding(move *shardmap.Move) bool {
	return move != nil && (move.Phase == shardmap.PhaseAborting || move.IsRetiring())
}

// listShards returns the shards that a restore of shardMap needs. A restore without the new shards aborts a move that has no streams yet.
func listShards(shardMap *shardmap.Map) []string {
	if move := shardMap.Move; move != nil && move.Phase == shardmap.PhaseStreaming {
		return shardMap.ListShards()
	}
	return shardMap.GetServingLayout().Shards
}

func (r Repository) getPath(elements ...string) string {
	return filepath.Join(string(r), filepath.Join(elements...))
}

// findNewestName returns the last name in a subdirectory that has suffix, without it, or "". Names with a leading dot are incomplete.
func (r Repository) findNewestName(directoryName, suffix string) (string, error) {
	entries, err := os.ReadDir(r.getPath(directoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for _, entry := range slices.Backward(entries) {
		if name, hasSuffix := strings.CutSuffix(entry.Name(), suffix); hasSuffix && !strings.HasPrefix(name, ".") {
			return name, nil
		}
	}
	return "", err
}

func (r Repository) savePoint(point *Point) error {
	encoded, err := json.MarshalIndent(point, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(r.getPath(pointDirectoryName), 0o700); err != nil {
		return err
	}
	return errors.Join(fileutil.WriteDurably(r.getPath(pointDirectoryName, point.Name+pointSuffix), encoded), fileutil.Sync(string(r)))
}

// LoadPoint returns the restore point called name or, if that is empty, the newest.
func (r Repository) LoadPoint(name string) (_ *Point, err error) {
	if name == "" {
		if name, err = r.findNewestName(pointDirectoryName, pointSuffix); err != nil {
			return nil, err
		} else if name == "" {
			return nil, fmt.Errorf("%s has no restore point; name the --directory of `pgrekey cluster backup`", r)
		}
	}
	path := r.getPath(pointDirectoryName, name+pointSuffix)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; the files in %s name the restore points", err, r.getPath(pointDirectoryName))
	}
	point := &Point{}
	if err := json.Unmarshal(encoded, point); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if point.FormatVersion != pointFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this pgrekey reads version %d", path, point.FormatVersion, pointFormatVersion)
	}
	return point, nil
}

// readBaseEnd returns the position from which the base backup of shard is consistent.
func (r Repository) readBaseEnd(baseName, shard string) (timeline uint32, endLSN walpos.LSN, err error) {
	encoded, err := os.ReadFile(r.getPath(baseDirectoryName, baseName, shard, "backup_manifest"))
	if err != nil {
		return 0, 0, err
	}
	var manifest struct {
		Ranges []struct {
			Timeline uint32 `json:"Timeline"`
			EndLSN   string `json:"End-LSN"`
		} `json:"WAL-Ranges"`
	}
	if err := json.Unmarshal(encoded, &manifest); err != nil {
		return 0, 0, err
	}
	for _, span := range manifest.Ranges {
		if span.Timeline > timeline {
			timeline = span.Timeline
			endLSN, err = walpos.ParseLSN(span.EndLSN)
		}
	}
	return timeline, endLSN, err
}
