package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A position orders two replicas only if elected primaries of their shard wrote both WALs. Anything else, such as a backup
// that was started to check it, can have a longer WAL without the acknowledged commits. Only its files show that, until it starts.

const (
	// foreignWALFileName is shardmap.Vote.HasForeignWAL. It is in the data directory, so it ends when that is replaced.
	foreignWALFileName = "pgrekey_foreign_wal"
	// systemIDFileName is beside the data directory, and has the system identifier with which the replica was last ready.
	systemIDFileName = "system_id"
	// withoutHintsMarker means that the last start found a primary's control file without wal_log_hints, as a release before 0.3
	// leaves it. A start replaces postmaster.opts before it changes that state, so their difference then shows no other program.
	withoutHintsMarker = "without_wal_log_hints"
)

// shardNamePattern captures the shard in the postgresql.conf of any replicated instance, and so in each of its backups.
var shardNamePattern = regexp.MustCompile(`(?m)^synchronous_standby_names = 'ANY \d+ \((\w+)_replica\d`)

// outdatedNamesPattern matches a postgresql.conf of a release before 0.3. See formatApplicationName.
var outdatedNamesPattern = regexp.MustCompile(`(?m)^synchronous_standby_names = 'ANY \d+ \(\w+_replica\d+(_\d+)?[,)]`)

// startMarkerFormatVersion is the shardmap.FormatVersion of release 0.3, which introduced postgres.StartMarkerArgument.
const startMarkerFormatVersion = 3

// isCopyFromBeforeUpgrade reports whether a release before 0.3 configured the data last, although the cluster has been upgraded since.
// Such data has no record of postgres --single. An agent rewrites the configuration of a primary as soon as it adopts it.
func (d *dataFiles) isCopyFromBeforeUpgrade() bool {
	content, _ := os.ReadFile(d.instance.GetDataPath("postgresql.conf")) // A missing file shows nothing.
	return outdatedNamesPattern.Match(content) && d.isClusterUpgraded()
}

func (d *dataFiles) isClusterUpgraded() bool {
	shardMap := d.view.GetState().Map
	return shardMap != nil && shardMap.FormatVersion >= startMarkerFormatVersion
}

// checkShard fails if the data directory is that of another shard. Such data is never started.
func (d *dataFiles) checkShard() error {
	content, _ := os.ReadFile(d.instance.GetDataPath("postgresql.conf")) // A missing file names no shard.
	if match := shardNamePattern.FindSubmatch(content); match != nil && string(match[1]) != d.shard {
		return fmt.Errorf("%s has the data of shard %s; restore the data of shard %s, or start its other replicas",
			d.instance.GetDataPath(), match[1], d.shard)
	}
	return nil
}

func (d *dataFiles) hasForeignWAL() bool {
	return fileutil.IsPresent(d.instance.GetDataPath(foreignWALFileName))
}

// markForeignWAL inspects the data of a stopped instance, and reports whether it has newly found foreign WAL.
// hasRecordedDisk proves that the data is no copy.
func (d *dataFiles) markForeignWAL(hasRecordedDisk bool) (bool, error) {
	origin, err := d.getDataDirectory().ReadOrigin()
	if err != nil || d.hasForeignWAL() {
		return false, nil //nolint:nilerr // PostgreSQL does not start without a valid control file, and reports why.
	}
	// Both files can be missing, which shows nothing.
	recordedID, _ := os.ReadFile(d.getSystemIDPath())
	lastOptions, _ := os.ReadFile(d.instance.GetDataPath("postmaster.opts"))
	isOtherSystem := len(recordedID) > 0 && string(recordedID) != strconv.FormatUint(origin.SystemID, 10)
	wasStartedByHand := bytes.Contains(lastOptions, []byte("postgres")) && !bytes.Contains(lastOptions, []byte("--cluster_name=")) ||
		bytes.Contains(lastOptions, []byte(postgres.StartMarkerArgument)) && !origin.HasWALLogHints && !d.hasMarker(withoutHintsMarker)
	// A postmaster that a release before 0.3 started has no marker that postgres --single would reset.
	isUncheckableCopy := !hasRecordedDisk && d.isClusterUpgraded() && !origin.HasWALLogHints && !d.hasMarker(withoutHintsMarker)
	wasUnelectedPrimary := origin.WasPrimary && (wasStartedByHand || isUncheckableCopy || !d.hasMarker(promotedMarker) || d.isCopyFromBeforeUpgrade())
	if !isOtherSystem && !wasUnelectedPrimary {
		return false, d.setMarker(withoutHintsMarker, origin.WasPrimary && !origin.HasWALLogHints)
	}
	return true, errors.Join(d.instance.WriteDataFile(foreignWALFileName, ""), fileutil.Sync(d.instance.GetDataPath()))
}

// adoptWAL precedes a promotion, which makes this WAL the history of the shard.
func (d *dataFiles) adoptWAL() error {
	if err := d.setMarker(withoutHintsMarker, false); err != nil || !d.hasForeignWAL() {
		return err
	}
	return errors.Join(removeIfPresent(d.getSystemIDPath()), fileutil.Sync(d.instance.Directory),
		os.Remove(d.instance.GetDataPath(foreignWALFileName)), fileutil.Sync(d.instance.GetDataPath()))
}

func (d *dataFiles) getSystemIDPath() string {
	return filepath.Join(d.instance.Directory, systemIDFileName)
}

// recordSystemID requires that the replica is ready.
func (d *dataFiles) recordSystemID() error {
	if fileutil.IsPresent(d.getSystemIDPath()) {
		return nil
	}
	origin, err := d.getDataDirectory().ReadOrigin()
	if err != nil {
		return err
	}
	return fileutil.WriteDurably(d.getSystemIDPath(), []byte(strconv.FormatUint(origin.SystemID, 10)))
}
