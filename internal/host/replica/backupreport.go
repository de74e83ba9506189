package replica

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const backupInspectionTimeout = time.Minute

var (
	standbyNamesPattern    = regexp.MustCompile(`(?m)^synchronous_standby_names = 'ANY \d+ \((.*)\)'`)
	connectionCountPattern = regexp.MustCompile(`(?m)^max_connections = '(\d+)'`)
)

// inspectBackups describes, by shard, each data directory that the operator has recovered from a backup, while the store has no map.
func (i *inventory) inspectBackups() map[string]maprestore.Backup {
	i.backupMutex.Lock()
	defer i.backupMutex.Unlock()
	state, backups := i.view.GetState(), map[string]maprestore.Backup{}
	entries, _ := os.ReadDir(filepath.Join(i.directory, ShardsDirectoryName)) // A host without instances has no such directory.
	for _, entry := range entries {
		shard := entry.Name()
		instance := &postgres.Instance{Installation: i.installation, Directory: i.getInstancePath(shard)}
		directory := physical.Directory(instance.GetDataPath())
		if _, isValid := shardmap.ParseLayoutID(shard); !isValid || state.Map != nil || state.Groups[shard] != nil ||
			!directory.HasReadArchive() || instance.IsStandby() {
			continue
		}
		// The name is kept, because the caller's timeout can be shorter than the inspection.
		if i.backupDatabase == "" {
			ctx, cancel := context.WithTimeout(context.Background(), backupInspectionTimeout)
			database, err := instance.ReadDatabaseName(ctx)
			cancel()
			if err != nil {
				i.logger.Warn("cannot inspect a recovered backup", "shard", shard, "error", err)
				continue
			}
			i.backupDatabase = database
		}
		backup := maprestore.Backup{Database: i.backupDatabase, ReplicaCount: 1, Timeline: max(directory.FindLastTimeline(), 1)}
		content, _ := os.ReadFile(instance.GetDataPath("postgresql.conf")) // The recovery has needed it.
		if match := standbyNamesPattern.FindSubmatch(content); match != nil {
			backup.ReplicaCount += len(strings.Split(string(match[1]), ","))
		}
		if match := connectionCountPattern.FindSubmatch(content); match != nil {
			backup.MaxConnectionCount, _ = strconv.ParseInt(string(match[1]), 10, 64) // PostgreSQL has accepted it.
		}
		backups[shard] = backup
	}
	return backups
}
