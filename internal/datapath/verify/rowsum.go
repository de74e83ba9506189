package verify

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// rowQuery identifies the statement that reads the rows of one identity.
type rowQuery struct {
	table *change.Table
	// tupleIDCounts has the number of parameters of type tid for the table, and then for its parked table. They follow the identity.
	tupleIDCounts [2]int
}

func encodeTupleIDs(ids []digest.TupleID) *shufflepb.TupleIDs {
	encoded := &shufflepb.TupleIDs{}
	for _, id := range ids {
		encoded.Ids = append(encoded.Ids, uint64(id))
	}
	return encoded
}

// groupTupleIDs returns the ctids in a table, and those in its parked table.
func groupTupleIDs(ids *shufflepb.TupleIDs) (groups [2][]change.Value) {
	for _, encoded := range ids.GetIds() {
		id, group := digest.TupleID(encoded), &groups[0]
		if id.IsParked() {
			group = &groups[1]
		}
		*group = append(*group, change.Value{Data: []byte(id.FormatCTID()), IsText: true})
	}
	return groups
}

// sumRows reads the rows of each identity of request in one snapshot: those that the applier's lookup finds, and those
// that are still at an address from this shard's scan. The lookup alone would hide each row that the applier misses too.
func (v *Verifier) sumRows(ctx context.Context, conn *pgx.Conn, request *shufflepb.RowsRequest) (*shufflepb.RowSums, error) {
	tupleIDs := request.GetOwnerTupleIds()
	if request.GetFollower() == v.Schema.Shard {
		tupleIDs = request.GetFollowerTupleIds()
	}
	if len(tupleIDs) != len(request.GetIdentities()) {
		return nil, fmt.Errorf("the request has %d identities, but tuple IDs for %d", len(request.GetIdentities()), len(tupleIDs))
	}
	batch, binaryFormat, statementNames := &pgconn.Batch{}, []int16{pgx.BinaryFormatCode}, map[rowQuery]string{}
	for index, identity := range request.GetIdentities() {
		table, values, err := v.Schema.DecodeIdentity(identity)
		if err != nil {
			return nil, err
		}
		query, arguments := rowQuery{table: table}, table.ListIdentityValues(values)
		for relationIndex, ctids := range groupTupleIDs(tupleIDs[index]) {
			query.tupleIDCounts[relationIndex], arguments = len(ctids), append(arguments, ctids...)
		}
		if statementNames[query] == "" {
			sql := v.formatRowQuery(query)
			statement, err := conn.Prepare(ctx, sql, sql)
			if err != nil {
				return nil, err
			}
			statementNames[query] = statement.Name
		}
		parameters, formatCodes := change.BindValues(arguments)
		batch.ExecPrepared(statementNames[query], parameters, formatCodes, binaryFormat)
	}
	results, err := conn.PgConn().ExecBatch(ctx, batch).ReadAll()
	sums := &shufflepb.RowSums{}
	for _, result := range results {
		sum := &shufflepb.RowSum{RowCount: int64(len(result.Rows))}
		for _, row := range result.Rows {
			sum.Checksum, sum.Name = sum.GetChecksum()+binary.BigEndian.Uint64(row[0]), string(row[1])
			sum.IsMissedByLookup = sum.GetIsMissedByLookup() || row[2][0] != 0
		}
		sums.Sums = append(sums.Sums, sum)
	}
	return sums, err
}

// formatRowQuery selects the hash and the name of each row, and whether the lookup has missed it.
// A parked row counts unless the shard owns its range, because no client then sees it.
func (v *Verifier) formatRowQuery(query rowQuery) string {
	table, layout := query.table, v.Schema.RangeLayout
	rangeIndex := fencesql.FormatRangeExpression(layout, layout.TableKeys[table.QuotedName].FormatIDExpression(""))
	owned := shardmap.NewRangeSet(layout.CountRanges(), v.OwnedRanges.ListRanges()...)
	filters := [2]string{"", " AND NOT " + fencesql.FormatMembershipCondition(owned, rangeIndex)}
	var selects []string
	parameterCount := len(table.Identity)
	for relationIndex, relation := range []string{table.QuotedName, table.FormatParkedName()} {
		addSelect := func(isMissed bool, condition string) {
			selects = append(selects, fmt.Sprintf("SELECT %s, %s, %t FROM ONLY %s WHERE %s%s", formatRowHash(table.Table, relation, v.Verification),
				formatIdentity(table.Table, v.Schema), isMissed, relation, condition, filters[relationIndex]))
		}
		lookup := table.FormatIdentityCondition(relation)
		addSelect(false, lookup)
		var ctids []string
		for range query.tupleIDCounts[relationIndex] {
			parameterCount++
			ctids = append(ctids, fmt.Sprint("$", parameterCount, "::tid"))
		}
		if len(ctids) > 0 {
			addSelect(true, fmt.Sprintf("ctid IN (%s) AND %s AND ctid <> ALL (ARRAY(SELECT ctid FROM ONLY %s WHERE %s))",
				strings.Join(ctids, ", "), formatExactIdentityCondition(table), relation, lookup))
		}
	}
	return strings.Join(selects, " UNION ALL ")
}

// formatExactIdentityCondition compares the bytes of a row's identity to the parameters from $1, so it needs no index or operator.
func formatExactIdentityCondition(table *change.Table) string {
	var storedValues, parameters []string
	for identityIndex, columnIndex := range table.Identity {
		column := table.Columns[columnIndex]
		cast := "::" + column.GetBaseTypeName()
		storedValues = append(storedValues, column.FormatCanonicalValue(sqltext.QuoteIdentifier(column.Name)+cast))
		parameters = append(parameters, column.FormatCanonicalValue(fmt.Sprint("$", identityIndex+1, cast)))
	}
	return fmt.Sprintf("record_send(ROW(%s)) = record_send(ROW(%s))", strings.Join(storedValues, ", "), strings.Join(parameters, ", "))
}
