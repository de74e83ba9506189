package postgres

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
)

// BulkFlushSize is the backend_flush_after of a standby's replay and of the backfill's loader, whose writes the kernel would
// otherwise collect into bursts. The application and the tail must not wait for the writeback of the scattered pages that they evict.
const BulkFlushSize = "256kB"

// Limits are the sizes of an instance.
type Limits struct {
	SharedBufferBytes, MaxWALBytes, RetentionBytes int64
	// ConnectionCount must not be lower on a standby than on its primary.
	ConnectionCount int64
}

// BuildDefaultSettings returns the settings of a managed instance.
func (i *Installation) BuildDefaultSettings(limits Limits) map[string]string {
	formatKilobytes := func(byteCount int64) string { return strconv.FormatInt(byteCount>>10, 10) + "kB" }
	settings := map[string]string{
		"shared_buffers":            formatKilobytes(limits.SharedBufferBytes),
		"maintenance_work_mem":      formatKilobytes(min(max(limits.SharedBufferBytes/2, 64<<20), 1<<30)),
		"max_connections":           strconv.FormatInt(limits.ConnectionCount, 10),
		"max_prepared_transactions": strconv.FormatInt(limits.ConnectionCount/3, 10),
		// The lock table is shared, so one transaction can take thousands of its 27,000 or more entries.
		"max_locks_per_transaction": "64",
		"max_wal_senders":           "24",
		"max_replication_slots":     "320", // Before version 18, this also limits the replication origins.

		"wal_level":              "logical",
		"max_wal_size":           formatKilobytes(limits.MaxWALBytes),
		"max_slot_wal_keep_size": formatKilobytes(limits.RetentionBytes),
		// pg_rewind reads WAL from before the divergence.
		"wal_keep_size": "256MB",
		// Crash recovery makes unreplicated commits visible, so the agent decides how an instance restarts.
		"restart_after_crash":          "off",
		"hot_standby_feedback":         "on",
		"wal_retrieve_retry_interval":  "100ms",
		"wal_receiver_status_interval": "1s",
		"wal_receiver_timeout":         "15s",
		"tcp_keepalives_idle":          "10",
		"tcp_keepalives_interval":      "2",
		"tcp_keepalives_count":         "5",

		// A new shard recycles no segment until it has written max_wal_size, so zeroing would write that much WAL twice.
		"wal_init_zero":             "off",
		"recovery_init_sync_method": "syncfs",

		"jit":             "off",
		"timezone":        "UTC",
		"log_timezone":    "UTC",
		"log_line_prefix": "%m [%p] %a ",
	}
	if i.MajorVersion >= 18 {
		settings["max_replication_slots"], settings["max_active_replication_origins"] = "64", "1100"
	}
	if i.hasLZ4() {
		settings["default_toast_compression"], settings["wal_compression"] = "lz4", "lz4"
	}
	return settings
}

// BuildSingleMachineSettings returns the overrides of BuildDefaultSettings that let one machine run hundreds of instances.
func (i *Installation) BuildSingleMachineSettings() map[string]string {
	settings := map[string]string{
		// Unlike POSIX segments, files in the data directory do not leak when an instance is killed and deleted.
		"dynamic_shared_memory_type":      "mmap",
		"huge_pages":                      "off",
		"max_logical_replication_workers": "0",
		"max_connections":                 "300",
		"max_prepared_transactions":       "100",
		"min_wal_size":                    "32MB",
		"max_wal_size":                    "4GB",
	}
	if i.MajorVersion >= 18 {
		settings["io_method"] = "sync" // The default starts three more processes for each instance.
	}
	return settings
}

// hasLZ4 reports whether the server was built with lz4.
func (i *Installation) hasLZ4() bool {
	i.lz4Once.Do(func() {
		output, err := exec.CommandContext(context.Background(), i.GetProgramPath("pg_config"), "--configure").Output()
		i.isLZ4BuiltIn = err == nil && strings.Contains(string(output), "--with-lz4")
	})
	return i.isLZ4BuiltIn
}
