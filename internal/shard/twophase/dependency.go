package twophase

import (
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The parts of a transaction commit at different moments, and each releases its locks at once. So a session can get a lock from
// one part while another is still prepared. That part is a dependency: the session's next statement on its shard must wait for it.
// Every part is prepared before any commits, so one that a shard prepares after the lock was granted is no dependency.

// DependencyErrorTable is the table name in the error of WaitForDependenciesSQL.
const DependencyErrorTable = "pgrekey_dependency"

// WaitForDependenciesSQL precedes a statement's snapshot. It calls no function unless the server has a prepared transaction.
// Its parameters are a ShardMask, shardmap.Move.TransferEpoch, the names that replace these two or "", and a timeout in milliseconds.
const WaitForDependenciesSQL = "SELECT pgrekey.wait_for_dependencies($1, $2, $3, $4) FROM pg_catalog.pg_prepared_xact() LIMIT 1"

// FormatDependencyWait returns WaitForDependenciesSQL with its parameters, for no cut. names may be nil.
func FormatDependencyWait(mask ShardMask, names []string, timeout time.Duration) string {
	return strings.NewReplacer("$1", sqltext.QuoteLiteral(mask.FormatArgument()), "$2", "0", "$3", sqltext.QuoteLiteral(strings.Join(names, " ")),
		"$4", strconv.FormatInt(timeout.Milliseconds(), 10)).Replace(WaitForDependenciesSQL)
}

// ShardMask has one bit for each shard of a set. Shards can share a bit, which only adds waits.
type ShardMask uint64

// AllShards is the ShardMask of every shard.
const AllShards = ^ShardMask(0)

// ComputeShardMask returns the mask of one shard. Two successive layouts of up to 32 shards share no bit.
func ComputeShardMask(shard string) ShardMask {
	layoutID, shardIndex := shardmap.ParseShardName(shard)
	return 1 << ((32*layoutID + shardIndex) & 63)
}

// FormatArgument returns m as the text of a bigint.
func (m ShardMask) FormatArgument() string {
	return strconv.FormatInt(int64(m), 10) //nolint:gosec // Two's complement.
}

// Dependency is a prepared part that WaitForDependenciesSQL has not seen end.
type Dependency struct {
	Name, Coordinator string
	ShardMask         ShardMask
	// Epoch is that of the map under which the commit began, or 0. Later cuts can have moved its committed rows to other shards.
	Epoch int64
	// Age is the time from its PREPARE to the start of the wait, on the shard's wall clock. It is negative if that was set back.
	Age time.Duration
}

// ParseDependencies decodes the detail of that statement's error. The shard has checked the format of each name.
func ParseDependencies(detail string) (dependencies []Dependency) {
	for entry := range strings.FieldsSeq(detail) {
		name, ageText, _ := strings.Cut(entry, "=")
		fields := strings.Split(name, ":")
		if len(fields) != 6 {
			continue
		}
		mask, _ := strconv.ParseUint(fields[4], 16, 64)
		epochText, _, _ := strings.Cut(fields[5], ".")
		epoch, _ := strconv.ParseInt(epochText, 10, 64)
		microseconds, _ := strconv.ParseInt(ageText, 10, 64)
		dependencies = append(dependencies, Dependency{
			Name: name, Coordinator: fields[2], ShardMask: ShardMask(mask), Epoch: epoch, Age: time.Duration(microseconds) * time.Microsecond,
		})
	}
	return dependencies
}

// FormatUncommittedParts returns the query of those of dependencies whose part on shard, which must run it, has not committed.
// Spaces separate their names.
func FormatUncommittedParts(shard string, dependencies []Dependency) string {
	names := make([]string, len(dependencies))
	for index, dependency := range dependencies {
		names[index] = dependency.Name
	}
	return "SELECT pgrekey.list_uncommitted_parts(" + sqltext.QuoteLiteral(shard) + ", " + sqltext.QuoteLiteral(strings.Join(names, " ")) + ")"
}
