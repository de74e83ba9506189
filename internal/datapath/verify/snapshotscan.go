package verify

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// bucketCount divides a differing range, so that only a few rows' identities have to be listed.
const bucketCount = 16384

// maxNameLength bounds the name of a row, which the map stores. That of a row without a key has all its values.
const maxNameLength = 500

func (s *snapshotSession) scanTable(ctx context.Context, table *catalog.Table, scan *moverpb.Scan) (*moverpb.VerifyResponse, error) {
	names := []string{table.FormatName()}
	for _, moving := range s.Schema.Tables {
		if moving.QuotedName == names[0] { // A real duplicate is parked, and keeps only its own range from being cut.
			names = append(names, moving.FormatParkedName())
		}
	}
	groups := groupSums{}
	for session, ranges := range s.snapshots {
		for _, name := range names {
			scannedRanges := ranges.Intersect(scan.GetRanges())
			if name != names[0] { // No client sees a row that is parked on its owner.
				scannedRanges = scannedRanges.Subtract(s.OwnedRanges)
			}
			selectList := s.formatSelectList(table, name, scan, scannedRanges)
			var err error
			if table.IsReference {
				chunk := bulkread.Chunk{Relation: name, Condition: scan.GetKeyCondition()}
				err = scanReferenceRows(ctx, session, chunk, selectList, groups.addRow)
			} else {
				err = scanRelation(ctx, session, name, selectList, groups.addRow, s.WaitForBytes)
			}
			if err != nil {
				return nil, fmt.Errorf("scan table %s: %w", name, err)
			}
		}
	}
	return &moverpb.VerifyResponse{Groups: slices.Collect(maps.Values(groups))}, nil
}

// scanReferenceRows reads the rows of chunk in any block. The throttle has admitted them.
func scanReferenceRows(ctx context.Context, session *bulkread.Session, chunk bulkread.Chunk, selectList string, receive bulkread.RowFunc,
) error {
	if chunk.Condition == "" {
		return scanRelation(ctx, session, chunk.Relation, selectList, receive, func(context.Context, int64) error { return nil })
	}
	storage, err := session.ReadStorage(ctx, chunk.Relation)
	if err != nil {
		return err
	}
	chunk.FileNode, chunk.EndBlock = storage.FileNode, storage.BlockCount
	return session.ReadChunk(ctx, chunk, selectList, receive)
}

func scanRelation(ctx context.Context, session *bulkread.Session, name, selectList string, receive bulkread.RowFunc,
	waitForBytes func(context.Context, int64) error,
) error {
	storage, err := session.ReadStorage(ctx, name)
	scanned := &relation{name: name, storage: storage}
	for chunk := (bulkread.Chunk{}); err == nil && chunk.EndBlock < storage.BlockCount; {
		chunk = scanned.createChunk(chunk.EndBlock, storage.BlockCount)
		if err = waitForBytes(ctx, scanned.estimateBytes(chunk.CountBlocks())); err == nil {
			err = session.ReadChunk(ctx, chunk, selectList, receive)
		}
	}
	return err
}

// groupSums is by GroupChecksum.Key.
type groupSums map[string]*moverpb.GroupChecksum

// addRow is the bulkread.RowFunc of formatSelectList.
func (g groupSums) addRow(row []byte) error {
	var fields [2]change.Value
	if err := change.ParseCopyRow(row, fields[:]); err != nil || fields[0].Data == nil {
		return err
	}
	group := g[string(fields[0].Data)]
	if group == nil {
		group = &moverpb.GroupChecksum{Key: string(fields[0].Data)}
		g[group.GetKey()] = group
	}
	group.RowCount++
	group.Checksum += binary.BigEndian.Uint64(fields[1].Data)
	return nil
}

// formatSelectList returns the SQL for a row's group, or NULL outside ranges, and its hash. relation is table or its parked rows.
func (s *snapshotSession) formatSelectList(table *catalog.Table, relation string, scan *moverpb.Scan, ranges shardmap.RangeSet) string {
	name, schema := table.FormatName(), s.Schema
	hash := formatRowHash(table, relation, s.Verification)
	rangeIndex, condition := "0", "true"
	if !table.IsReference {
		rangeIndex = fencesql.FormatRangeExpression(schema.RangeLayout, schema.RangeLayout.TableKeys[name].FormatIDExpression(""))
		if ranges.CountRanges() < schema.RangeLayout.CountRanges() {
			condition = fencesql.FormatMembershipCondition(ranges, rangeIndex)
		}
		// Sums are compared by layout, where a row on the wrong shard would otherwise cancel out.
		hash += " # (NOT " + fencesql.FormatPlacementCondition(schema.OwnLayout, schema.Shard, name, "") + ")::integer::bigint"
	}
	identity := formatIdentity(table, schema)
	bucket := fmt.Sprintf(`(hashtext(%s COLLATE "C") & %d)`, identity, bucketCount-1)
	key := rangeIndex + "::integer"
	switch scan.GetGrouping() {
	case moverpb.Scan_GROUPING_BUCKET:
		key = bucket
	case moverpb.Scan_GROUPING_ROW:
		key = identity
		condition += fmt.Sprintf(" AND %s = ANY (%s::integer[])", bucket, sqltext.QuoteLiteral("{"+strings.Join(scan.GetBuckets(), ",")+"}"))
	case moverpb.Scan_GROUPING_RANGE:
	}
	return fmt.Sprintf("CASE WHEN %s THEN (%s)::text END, %s", condition, key, hash)
}

// formatIdentity returns the SQL for text such as "id=7, tenant_id=2" that names a row.
func formatIdentity(table *catalog.Table, schema *change.Schema) string {
	name := table.FormatName()
	oldLayout := schema.PeerLayout
	if schema.IsForward() {
		oldLayout = schema.OwnLayout
	}
	columns := table.ListIdentityColumns(oldLayout.TableKeys[name], schema.RangeLayout.TableKeys[name])
	terms := make([]string, len(columns))
	for index, column := range columns {
		terms[index] = fmt.Sprintf(`%s || coalesce(%s::text COLLATE "C", 'NULL')`,
			sqltext.QuoteLiteral(column+"="), sqltext.QuoteIdentifier(column))
	}
	return fmt.Sprintf("left(%s, %d)", strings.Join(terms, " || ', ' || "), maxNameLength)
}
