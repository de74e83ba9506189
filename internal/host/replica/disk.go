package replica

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A replica that has restarted may have been restored from an old copy, which lacks commits that it
// acknowledged. Nothing in the data can disprove that, but a copy cannot reproduce what the kernel knows
// about the original files. So a replica that is known to be complete records a disk ID in its group, and a later
// vote with the same ID is complete too. Every doubt changes the ID, which only makes an election wait, or causes a repair.

const (
	// identityFileName is written only when the data directory is created. pg_rewind skips it, and removes no acknowledged commit.
	identityFileName = "PG_VERSION"
	recordTimeout    = time.Second
)

// diskIdentity maintains the disk ID of an instance.
type diskIdentity struct {
	logger     *slog.Logger
	instance   *postgres.Instance
	self       *groupMember
	supervisor *supervisor
}

// readDiskID returns a value that changes with a reboot, a new mount and a replacement of the data directory, or "" if there is none.
func (d *diskIdentity) readDiskID() string {
	return fileutil.ReadIdentity(d.instance.GetDataPath(identityFileName))
}

// hasRecordedDisk reports whether the data directory is the one that recordDisk saw last.
func (d *diskIdentity) hasRecordedDisk(group *shardmap.Group) bool {
	diskID := d.readDiskID()
	return diskID != "" && diskID == group.DiskIDs[d.self.index]
}

// recordDisk requires that the replica has every commit that it ever acknowledged. The next reconciliation repeats it after a failure.
func (d *diskIdentity) recordDisk(ctx context.Context, group *shardmap.Group) {
	diskID := d.readDiskID()
	// The last check shows that the ID is that of the running instance's directory.
	if diskID == group.DiskIDs[d.self.index] || !d.instance.IsLockedBy(d.supervisor.server.postmaster) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	if err := d.self.updateGroup(ctx, failover.RecordDisk(group.Term, d.self.index, diskID)); err != nil {
		d.logger.Debug("cannot record the disk ID", "error", err)
	}
}

// invalidateRestoredDisk changes the disk ID if the WAL that ends at position was not written in place by PostgreSQL.
// A restore such as rsync's skips the identity file, because it is unchanged, but it must rewrite the last segment.
func (d *diskIdentity) invalidateRestoredDisk(position shardmap.WALPosition) error {
	var segment unix.Stat_t
	// The pattern is valid. All segments have the same size.
	paths, _ := filepath.Glob(d.instance.GetDataPath("pg_wal", fmt.Sprintf("%08X%s", position.Timeline, strings.Repeat("[0-9A-F]", 16))))
	if len(paths) > 0 && unix.Stat(paths[len(paths)-1], &segment) == nil && segment.Size > 0 {
		lastByte := position.LSN - 1
		name := fmt.Sprintf("%08X%08X%08X", position.Timeline, lastByte>>32, (lastByte&0xFFFFFFFF)/uint64(segment.Size))
		if fileutil.IsWrittenInPlace(d.instance.GetDataPath("pg_wal", name)) {
			return nil
		}
	}
	now := time.Now()
	return os.Chtimes(d.instance.GetDataPath(identityFileName), now, now)
}
