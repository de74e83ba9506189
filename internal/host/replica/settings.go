package replica

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/sizing"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// maxSingleMachineBufferBytes leaves the memory of a development machine to its other programs.
const maxSingleMachineBufferBytes = 1 << 30

// manualSettingPattern captures the name and the value of an integer setting in postgresql.auto.conf.
var manualSettingPattern = regexp.MustCompile(`(?m)^\s*(\w+)[ \t=]+'?\s*(\d\w*)`)

// formatApplicationName returns the name under which a replica acknowledges commits, for the result of formatStandbyName.
// Releases before 0.3 used that result itself, with a password that their backups and clones still have.
func formatApplicationName(standbyName string) string { return standbyName + "_v3" }

// formatStandbyName returns the slot name of a replica.
func formatStandbyName(shard string, replicaIndex, generation int) string {
	if generation == 0 {
		return fmt.Sprintf("%s_replica%d", shard, replicaIndex)
	}
	return fmt.Sprintf("%s_replica%d_%d", shard, replicaIndex, generation)
}

// configurator derives the settings of an instance from its group and its machine.
type configurator struct {
	manager  *Manager
	instance *postgres.Instance
	self     *groupMember
	// retentionBytes is the max_slot_wal_keep_size that the manager has granted, or 0.
	retentionBytes atomic.Int64
	// firstConnectionCount is the Group.MaxConnectionCount that this replica publishes as the first primary, or 0.
	firstConnectionCount int64
}

// buildSettings returns the content of postgresql.conf. A non-empty primaryAddress makes a standby stream from there.
// excludedName is server.excludedName.
func (c *configurator) buildSettings(group *shardmap.Group, limits postgres.Limits, primaryAddress, excludedName string) map[string]string {
	installation := c.manager.Installation
	settings := installation.BuildDefaultSettings(limits)
	if primaryAddress != "" {
		settings["backend_flush_after"] = postgres.BulkFlushSize
	}
	for name, value := range c.manager.Node.Postgres.Settings {
		settings[strings.ToLower(name)] = value
	}
	for _, library := range group.Libraries {
		if list := settings["shared_preload_libraries"]; !slices.Contains(postgres.ParseLibraries(list), library) {
			settings["shared_preload_libraries"] = strings.TrimLeft(list+","+library, " ,")
		}
	}
	delete(settings, "wal_log_hints") // See postgres.StartMarkerArgument.
	if strings.EqualFold(strings.TrimSpace(settings["log_destination"]), "syslog") {
		settings["log_destination"] = "syslog, stderr" // hasRecentlyLogged needs a file.
	}
	if c.instance.IsStandby() {
		raiseStandbyLimits(settings, physical.Directory(c.instance.GetDataPath()))
	}
	if command := settings["archive_command"]; command != "" {
		settings["archive_command"] = formatArchiveCommand(c.self.shard, command)
		settings["wal_recycle"] = "off" // See orphaned.go.
	}
	if tablespaces, _ := os.ReadDir(c.instance.GetDataPath("pg_tblspc")); slices.ContainsFunc(tablespaces, os.DirEntry.IsDir) {
		settings["allow_in_place_tablespaces"] = "on" // A base backup stores them in the data directory.
	}
	// A standby has the setting too, so that no commit after its promotion is acknowledged without a quorum.
	if count := group.CountSynchronousStandbys(); count > 0 {
		names := c.self.listPeerNames(group)
		for index, name := range names {
			if names[index] = formatApplicationName(name); names[index] == excludedName {
				names[index] += excludedNameSuffix
			}
		}
		settings["synchronous_standby_names"] = fmt.Sprintf("ANY %d (%s)", count, strings.Join(names, ", "))
	}
	settings["primary_conninfo"], settings["update_process_title"] = "", "on" // readStartupTitle needs the title.
	if primaryAddress != "" {
		settings["primary_conninfo"] = c.instance.FormatPrimaryConnection(primaryAddress, c.self.database, c.self.formatOwnApplicationName())
		settings["primary_slot_name"] = c.self.formatOwnName()
		if installation.MajorVersion >= 17 {
			settings["sync_replication_slots"] = "on"
		}
	}
	return settings
}

// applyStartupLogSettings makes a standby that accepts no connection yet log what the supervisor reads: untranslated, and to its own file.
// A reload restores the operator's values.
func applyStartupLogSettings(settings map[string]string) {
	settings["lc_messages"] = "C"
	delete(settings, "log_directory")
	if slices.Contains([]string{"fatal", "panic"}, strings.ToLower(strings.TrimSpace(settings["log_min_messages"]))) {
		settings["log_min_messages"] = "log"
	}
}

// raiseStandbyLimits raises each limit in settings with which the standby in directory would refuse to start.
func raiseStandbyLimits(settings map[string]string, directory physical.Directory) {
	limits, _ := directory.ReadStandbyLimits() // They matter only at a start, when no process writes the control file.
	for name, limit := range limits {
		if value, err := strconv.ParseInt(cmp.Or(settings[name], "0"), 0, 64); err == nil && value < limit {
			settings[name] = strconv.FormatInt(limit, 10)
		}
	}
}

// buildLimitArguments returns the arguments of a standby's postmaster that raise the limits of ALTER SYSTEM, which override postgresql.conf.
func (c *configurator) buildLimitArguments() (arguments []string) {
	if !c.instance.IsStandby() {
		return nil
	}
	content, _ := os.ReadFile(c.instance.GetDataPath("postgresql.auto.conf")) // A missing file sets nothing.
	manual := map[string]string{}
	for _, match := range manualSettingPattern.FindAllStringSubmatch(string(content), -1) {
		manual[strings.ToLower(match[1])] = match[2]
	}
	raised := maps.Clone(manual)
	raiseStandbyLimits(raised, physical.Directory(c.instance.GetDataPath()))
	for name, value := range manual {
		if raised[name] != value {
			arguments = append(arguments, "--"+name+"="+raised[name])
		}
	}
	return arguments
}

func (c *configurator) computeLimits(group *shardmap.Group) postgres.Limits {
	machine := c.manager.measureMachine()
	limits := postgres.Limits{
		SharedBufferBytes: machine.ComputeSharedBufferBytes(), MaxWALBytes: machine.ComputeMaxWALBytes(),
		RetentionBytes:  c.getRetentionBytes(),
		ConnectionCount: cmp.Or(group.MaxConnectionCount, c.firstConnectionCount, sizing.MinConnectionCount),
	}
	if c.manager.Node.IsSingleMachine {
		limits.SharedBufferBytes = min(limits.SharedBufferBytes, maxSingleMachineBufferBytes)
	}
	return limits
}

func (m *Manager) measureMachine() sizing.Machine {
	machine := sizing.Machine{MemoryBytes: ReadMachineMemoryBytes()}
	_, machine.DiskBytes, _ = fileutil.MeasureFileSystem(m.Node.GetDirectory()) // divideRetention logs the error.
	for _, group := range m.View.GetState().Groups {
		for _, candidate := range group.Replicas {
			if m.Node.IsSingleMachine || candidate.Host == m.Node.Name {
				machine.InstanceCount++
			}
		}
		if learner, exists := group.GetLearner(); exists && learner.Host == m.Node.Name {
			machine.InstanceCount++
		}
	}
	return machine
}

// getRetentionBytes returns the instance's max_slot_wal_keep_size.
func (c *configurator) getRetentionBytes() int64 {
	if c.retentionBytes.Load() == 0 {
		c.manager.divideRetention()
	}
	return max(c.retentionBytes.Load(), sizing.MinRetentionBytes)
}
