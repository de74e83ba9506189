package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// inventoryFileName is the file in a host's directory that has its maprestore.Inventory.
const inventoryFileName = "inventory.json"

// inventory records which group each instance of the host belongs to, so that the instances outlive the controllers' store.
// No election waits for its file. A restore detects a record that is older than a promotion by the history files.
type inventory struct {
	host, directory string
	view            *shardmap.View
	logger          *slog.Logger
	installation    *postgres.Installation
	// changed has an element while the file is outdated.
	changed chan struct{}

	mutex   sync.Mutex
	content maprestore.Inventory

	// backupMutex serializes inspectBackups, and guards backupDatabase, which is the database of a backup or "".
	backupMutex    sync.Mutex
	backupDatabase string
}

func newInventory(options Options) *inventory {
	i := &inventory{
		host: options.Node.Name, directory: options.Node.GetDirectory(), view: options.View, logger: options.Logger,
		installation: options.Installation,
		changed:      make(chan struct{}, 1), content: maprestore.Inventory{Instances: map[string]maprestore.Instance{}},
	}
	encoded, err := os.ReadFile(filepath.Join(i.directory, inventoryFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &i.content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		i.logger.Warn("cannot read "+inventoryFileName+"; it is rebuilt from the controllers' state", "error", err)
	}
	return i
}

func (i *inventory) getInstancePath(shard string) string {
	return filepath.Join(i.directory, ShardsDirectoryName, shard)
}

// recordGroups records the view's version of each group that has or had a replica on the host.
func (i *inventory) recordGroups() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	state := i.view.GetState()
	for shard, group := range state.Groups {
		recorded := i.content.Instances[shard].Group
		if _, index := group.FindMember(i.host); recorded == nil && index < 0 || isOtherGroup(recorded, group) {
			continue
		}
		// Only a stale store lacks the first primary again. A restore from its version would create that primary anew.
		if recorded != nil && recorded.TimelineStart.Timeline != 0 && group.TimelineStart.Timeline == 0 {
			continue
		}
		if instance := (maprestore.Instance{Group: group, StoreID: state.Settings.StoreID}); instance != i.content.Instances[shard] {
			i.content.Instances[shard], i.content.Settings = instance, *state.Settings
			sendWithoutBlocking(i.changed)
		}
	}
}

// isOtherGroup reports whether recorded, which may be nil, only shares its name with group.
func isOtherGroup(recorded, group *shardmap.Group) bool {
	return recorded != nil && recorded.OriginStoreID != group.OriginStoreID
}

// removeObsoleteRecords removes each record that has neither a directory nor a group with a replica on the host.
func (i *inventory) removeObsoleteRecords() {
	defer i.recordGroups() // A record of another cluster may have hidden a group.
	i.mutex.Lock()
	defer i.mutex.Unlock()
	state := i.view.GetState()
	for shard, instance := range i.content.Instances {
		group := state.Groups[shard]
		isUnused := group == nil || isOtherGroup(instance.Group, group) || group.WasRemovedFrom(i.host)
		if isUnused && !fileutil.IsPresent(i.getInstancePath(shard)) {
			delete(i.content.Instances, shard)
			sendWithoutBlocking(i.changed)
		}
	}
}

// checkOrigin fails if the directory of group has an instance of another cluster.
func (i *inventory) checkOrigin(group *shardmap.Group) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isOtherGroup(i.content.Instances[group.Name].Group, group) {
		return newForeignDataError(i.getInstancePath(group.Name))
	}
	return nil
}

func newForeignDataError(directory string) error {
	return fmt.Errorf("%s has data of another cluster; move it away, or use another data_directory", directory)
}

// isDeletable reports whether the store in which the host last saw the group of shard has deleted it, or has moved it to other hosts.
func (i *inventory) isDeletable(shard string) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	state := i.view.GetState()
	return state.Settings != nil && i.content.Instances[shard].StoreID == state.Settings.StoreID &&
		(state.WasGroupDeleted(shard) || state.Groups[shard].WasRemovedFrom(i.host))
}

func (i *inventory) cloneContent() maprestore.Inventory {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maprestore.Inventory{Settings: i.content.Settings, Instances: maps.Clone(i.content.Instances)}
}

// buildReport returns the content with each instance's Timeline, and with the backups.
func (i *inventory) buildReport() maprestore.Inventory {
	report := i.cloneContent()
	report.Backups = i.inspectBackups()
	entries, _ := os.ReadDir(filepath.Join(i.directory, ShardsDirectoryName)) // A missing directory has no instance.
	for _, entry := range entries {
		content, _ := os.ReadFile(filepath.Join(i.getInstancePath(entry.Name()), maprestore.LastLayoutFileName)) // Most have no such file.
		layoutID, _ := strconv.Atoi(string(content))
		report.LastLayoutID = max(report.LastLayoutID, layoutID)
	}
	for shard, instance := range report.Instances {
		instance.Timeline = physical.Directory(filepath.Join(i.getInstancePath(shard), postgres.DataDirectoryName)).FindLastTimeline()
		report.Instances[shard] = instance
	}
	return report
}

// writeChanges keeps the file current until ctx ends.
func (i *inventory) writeChanges(ctx context.Context) {
	for {
		select {
		case <-i.changed:
		case <-ctx.Done():
			if len(i.changed) == 0 {
				return
			}
		}
		encoded, err := json.Marshal(i.cloneContent())
		if err == nil {
			err = fileutil.WriteDurably(filepath.Join(i.directory, inventoryFileName), encoded)
		}
		if err != nil {
			i.logger.Warn("cannot write "+inventoryFileName+"; retrying", "error", err)
			sendWithoutBlocking(i.changed)
			if timeutil.Sleep(ctx, cleanupInterval) != nil {
				return
			}
		}
	}
}

func sendWithoutBlocking(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
