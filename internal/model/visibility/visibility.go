// Package visibility makes a statement see all or none of each transaction that commits on several shards.
// It has the SQL and the decisions, and does no I/O. See journal/decisions/atomic-visibility.md.
//
// Shards commit a transaction at different moments, and a statement takes their snapshots at different moments.
//
// Safety: a transaction stores one random tag for each pair of its shards, on both of them. In its own snapshot, each
// shard of a statement reports the XOR of the tags that it shares with the statement's other shards. A transaction that
// all or none of them show contributes each tag twice or never, so the XOR of the reports, the residue, is zero.
// Otherwise the router repeats the statement.
//
// A relocation is a transaction that can delete a row on one shard and insert it on another. Two of them can take a row
// between the statement's shards through a shard outside it, which leaves no residue. So a statement on only some of the owners
// is also repeated if a snapshot has a relocation that the router did not know of at the start, or if one is still prepared.
//
// Progress: before that, the router holds new commits on those shards, and probes until the running ones have
// finished. Each shard's hold ends when the statement has been planned there, so no writer waits for its execution.
package visibility

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// SchemaSQL creates the protocol's objects in the schema pgrekey.
//
//go:embed schema.sql
var SchemaSQL string

// CodeReport marks an INFO message whose text is a Report.
const CodeReport = "PR031"

// PreparedErrorTable is the table name in the error that RequestReportSQL raises for a prepared transaction.
const PreparedErrorTable = "commit_tag"

// SnapshotErrorTable is the table name in the error of AssertSnapshotSQL.
const SnapshotErrorTable = "pgrekey_snapshot"

const (
	// ReadSnapshotSQL returns a text that changes whenever a transaction commits on the server.
	ReadSnapshotSQL = "SELECT pg_catalog.pg_current_snapshot()"
	// AssertSnapshotSQL raises unless ReadSnapshotSQL would return its parameter.
	AssertSnapshotSQL = "SELECT pgrekey.assert_snapshot($1)"
	// RequestReportSQL precedes a statement in its transaction. Its parameters are the result of
	// FormatShardSet, the map epoch, and the result of GetCutEpoch.
	RequestReportSQL = `SELECT pg_catalog.set_config('pgrekey.statement_shards', $1, true),
		pg_catalog.set_config('pgrekey.router_epoch', $2, true),
		(SELECT pgrekey.assert_commits_finished($3, $1::pg_catalog.int4multirange) FROM pg_catalog.pg_prepared_xact() LIMIT 1)`
	// FindPreparedSQL returns a row if a transaction can have committed on another shard and not on this one.
	FindPreparedSQL = "SELECT FROM pg_catalog.pg_prepared_xact() WHERE pg_catalog.starts_with(gid, 'pgrekey:')"
	// ReportCondition belongs in the statement's WHERE clause. It sends the requested report before the first row.
	ReportCondition = "(SELECT pgrekey.report_commits())"
	// ViewReportFormat is ReportCondition with an expression of type text, whose hash is Report.ViewDigest.
	ViewReportFormat = "(SELECT pgrekey.report_view_digest(pg_catalog.hashtextextended(%s, 0)))"
	// AssertDigestSQL raises unless Report.Digest equals its parameter.
	AssertDigestSQL = "SELECT pgrekey.assert_commit_digest($1)"
	// RecordSQL stores the tags of a transaction on one of its shards. Its parameters are from ListRecordArguments.
	RecordSQL = "SELECT pgrekey.record_authorized_commit($1, $2, $3, $4, $5, $6)"
	// RecordTransferEpochSQL has the parameters of a routerproof.PurposeCommit proof and shardmap.Move.TransferEpoch.
	RecordTransferEpochSQL = "SELECT pgrekey.record_transfer_epoch($1, $2)"
	// HoldSQL starts or renews a hold, and sends a report. Its parameter is the result of FormatShardSet.
	HoldSQL = "SELECT pgrekey.hold_commits($1)"
	// ReleaseSQL ends a hold. A pooled connection has no other session lock.
	ReleaseSQL = "SELECT pg_catalog.pg_advisory_unlock_all()"
)

// FormatReferenceWait returns the statement that precedes a read of a reference table.
func FormatReferenceWait(timeout time.Duration) string {
	return "SELECT pgrekey.wait_for_reference_write(" + strconv.FormatInt(timeout.Milliseconds(), 10) + ")"
}

// FormatPreparedWait returns the statement that a follower runs between the freeze and the decision of a cut.
func FormatPreparedWait(timeout time.Duration) string {
	return "SELECT pgrekey.wait_for_prepared(" + strconv.FormatInt(timeout.Milliseconds(), 10) + ")"
}

// CountOwners returns the number of shards in the layouts that own a range.
func CountOwners(shardMap *shardmap.Map) int {
	switch move := shardMap.Move; {
	case !move.IsFencedByRange():
		return len(shardMap.GetServingLayout().Shards)
	case !move.HasMovedRanges():
		return len(shardMap.Current.Shards)
	case move.IsPartial():
		return len(shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval))
	case move.IsFullyMoved():
		return len(move.Target.Shards)
	default:
		return len(shardMap.Current.Shards) + len(move.Target.Shards)
	}
}

// computeShardNumbers returns, for each of shards, a number that no other shard ever has, or 0 if it has left the map.
func computeShardNumbers(shardMap *shardmap.Map, shards []string) []int {
	indexes := make(map[string]int, len(shards))
	for index, shard := range shards {
		indexes[shard] = index
	}
	layouts := []*shardmap.Layout{shardMap.Current}
	if shardMap.Move != nil {
		layouts = append(layouts, shardMap.Move.Target)
	}
	numbers := make([]int, len(shards))
	for _, layout := range layouts {
		for _, shard := range layout.Shards {
			if index, isListed := indexes[shard]; isListed {
				layoutID, shardIndex := shardmap.ParseShardName(shard) // A partial move changes the layout and the position of a shard.
				numbers[index] = layoutID<<16 | shardIndex
			}
		}
	}
	return numbers
}

// FormatShardSet returns the numbers of shards as the text of an int4multirange.
func FormatShardSet(shardMap *shardmap.Map, shards []string) string {
	numbers := computeShardNumbers(shardMap, shards)
	slices.Sort(numbers)
	var intervals []string
	for len(numbers) > 0 {
		length := 1
		for length < len(numbers) && numbers[length] == numbers[0]+length {
			length++
		}
		intervals, numbers = append(intervals, fmt.Sprintf("[%d,%d)", numbers[0], numbers[0]+length)), numbers[length:]
	}
	return "{" + strings.Join(intervals, ",") + "}"
}

// GetCutEpoch returns the map epoch if a range of the running move has ever changed its owner, and else 0.
func GetCutEpoch(shardMap *shardmap.Map) int64 {
	if move := shardMap.Move; move.IsFencedByRange() && (move.HasMovedRanges() || move.EverMoved.CountRanges() > 0) {
		return shardMap.Epoch
	}
	return 0
}

// ListRecordArguments returns the parameters of RecordSQL for each of the shards of one transaction.
// proofs has the routerproof.ComputeProof of each shard.
func ListRecordArguments(shardMap *shardmap.Map, shards, proofs []string, isRelocation bool) [][]string {
	epoch := GetCutEpoch(shardMap) // Before the first cut, a router with an older map misses no owner.
	numbers, seed := computeShardNumbers(shardMap, shards), rand.Int64()
	var elements []string
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		elements = append(elements, strconv.Itoa(number))
	}
	array, records := "{"+strings.Join(elements, ",")+"}", make([][]string, len(shards))
	for index, number := range numbers {
		records[index] = []string{
			proofs[index], strconv.Itoa(number), array, strconv.FormatInt(seed, 10), strconv.FormatInt(epoch, 10), strconv.FormatBool(isRelocation),
		}
	}
	return records
}

// FormatLabel returns the end of the names of the prepared transactions, which pgrekey.assert_commits_finished reads.
func FormatLabel(shardMap *shardmap.Map, coordinator string, isRelocation bool) string {
	label := fmt.Sprintf("%d.%d", shardMap.Epoch, computeShardNumbers(shardMap, []string{coordinator})[0])
	if isRelocation {
		label += ".row_move"
	}
	return label
}
