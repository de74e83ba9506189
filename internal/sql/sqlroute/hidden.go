package sqlroute

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The SQL of the fields of the hidden record. %[1]s is the expression.
const (
	// fieldValue converts a domain to its base type, as COALESCE does with an untyped NULL.
	fieldValue = "COALESCE(%[1]s, NULL)"
	// In fieldCollation, COALESCE keeps PostgreSQL from moving the cast inside a COLLATE, where it would no longer match GROUP BY.
	fieldCollation = "pg_catalog.pg_collation_for(COALESCE(%[1]s, NULL)::pg_catalog.text)"
	// fieldEnumRank counts labels because enumsortorder differs between shards. concat returns the label, which a user's cast to text may not.
	// The column aliases keep pg_enum's names from capturing those in the expression.
	fieldEnumRank = `(SELECT pg_catalog.count(*)
		FROM pg_catalog.pg_enum AS pgrekey_own (pgrekey_oid, pgrekey_type, pgrekey_order, pgrekey_label)
		JOIN pg_catalog.pg_enum AS pgrekey_other (pgrekey_oid, pgrekey_type, pgrekey_order, pgrekey_label) USING (pgrekey_type)
		WHERE pgrekey_type = pg_catalog.pg_typeof(COALESCE(%[1]s, NULL)) AND pgrekey_own.pgrekey_label = pg_catalog.concat(%[1]s) COLLATE "C"
		AND pgrekey_other.pgrekey_order <= pgrekey_own.pgrekey_order)`
	fieldDefaultCollation = `(SELECT datlocprovider = 'b' OR datlocprovider = 'c' AND datcollate IN ('C', 'POSIX', 'C.UTF-8', 'C.utf8')
		FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())`
)

// hiddenField is one of the formats above, with its expression if it has one.
type hiddenField struct {
	format     string
	expression *pg.Node
}

// rewriteForMerge adds the hidden column to statement and moves its LIMIT and OFFSET to the Merger.
func (a *analyzer) rewriteForMerge(statement *pg.SelectStmt, planner *mergePlanner) {
	if len(planner.fields) > 0 {
		fields := make([]string, len(planner.fields))
		for index, field := range planner.fields {
			if fields[index] = field.format; field.expression != nil {
				fields[index] = fmt.Sprintf(field.format, a.formatExpression(field.expression))
			}
		}
		record := a.parseExpression("pg_catalog.encode(pg_catalog.record_send(ROW(" + strings.Join(fields, ", ") + ")), 'hex')")
		statement.TargetList = append(statement.TargetList, pg.MakeResTargetNodeWithNameAndVal("pgrekey_merge", record, 0))
	}
	// A shard cannot know which of its groups come first in the whole result.
	a.removeOffset(statement, !planner.plan.isGrouped)
}

// removeOffset makes statement also return the rows of its OFFSET and, unless keepsLimit is true, those beyond its LIMIT.
func (a *analyzer) removeOffset(statement *pg.SelectStmt, keepsLimit bool) {
	if statement.LimitOffset == nil && (statement.LimitCount == nil || keepsLimit) {
		return
	}
	// Both expressions remain in the text, so that PostgreSQL infers their parameters' types.
	limit, offset := "NULL", "NULL"
	if statement.LimitCount != nil {
		limit = a.formatExpression(statement.LimitCount)
	}
	if statement.LimitOffset != nil {
		offset = a.formatExpression(statement.LimitOffset)
	}
	statement.LimitCount = a.parseExpression(fmt.Sprintf(
		"CASE WHEN %t AND %[2]s::bigint <= 9223372036854775807 - COALESCE(%[3]s::bigint, 0) THEN %[2]s::bigint + COALESCE(%[3]s::bigint, 0) END",
		keepsLimit, limit, offset))
	statement.LimitOffset, statement.LimitOption = nil, max(statement.LimitOption, pg.LimitOption_LIMIT_OPTION_COUNT)
}

// field is one value of the hidden record, in binary format. A nil value is NULL.
type field struct {
	typeOID uint32
	value   []byte
}

// partialRow is one row of one shard.
type partialRow struct {
	// values are the client's columns.
	values [][]byte
	fields []field
	// record is the buffer that fields refer to.
	record []byte
	// byteCount is the estimated size of a row of a group, and holderCount the number of groups and accumulators that keep it.
	byteCount, holderCount int
}

var errMalformedRow = &Error{Code: codeInternalError, Message: "a shard returned a malformed merge column"}

// decodeFields overwrites r with a row whose hidden record has fieldCount fields. It refers to values.
func (r *partialRow) decodeFields(values [][]byte, fieldCount int) error {
	r.values, r.fields = values, r.fields[:0]
	if fieldCount == 0 {
		return nil
	}
	if len(values) == 0 {
		return errMalformedRow
	}
	r.values = values[:len(values)-1]
	var err error
	if r.record, err = hex.AppendDecode(r.record[:0], values[len(values)-1]); err != nil || len(r.record) < 4 {
		return errMalformedRow
	}
	for rest := r.record[4:]; len(rest) > 4; {
		decoded := field{typeOID: binary.BigEndian.Uint32(rest)}
		var isValid bool
		if decoded.value, rest, isValid = cutValue(rest[4:]); !isValid {
			return errMalformedRow
		}
		r.fields = append(r.fields, decoded)
	}
	if len(r.fields) != fieldCount {
		return errMalformedRow
	}
	return nil
}
