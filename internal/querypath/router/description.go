package router

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// A client decodes the rows of a prepared statement by the description that it got once. PostgreSQL
// refuses the statement after DDL has changed that, but a pooled connection may prepare it for the first time.

// unknownVersion as statement.describedVersion makes the next execution check the description.
const unknownVersion = -1

// getDescribedVersion returns the version of a description that is read under shardMap.
func (sp *statementPreparer) getDescribedVersion(shardMap *shardmap.Map) int64 {
	if sp.transaction.migration != nil { // The transaction can still roll back.
		return unknownVersion
	}
	return shardMap.SchemaVersion
}

// checkDescription returns PostgreSQL's error, on which drivers prepare again, if st has other result columns than it had.
func (sp *statementPreparer) checkDescription(st *statement, shardMap *shardmap.Map) error {
	if st.rowDescription.GetType() == pgwire.TypeNoData {
		return nil
	}
	present := *st
	if err := sp.readDescription(&present, sp.shards.selectAnyShard(shardMap)); err != nil {
		return err
	}
	var expected, actual pgproto3.RowDescription
	if expected.Decode(st.rowDescription.GetBody()) != nil || actual.Decode(present.rowDescription.GetBody()) != nil ||
		!slices.EqualFunc(expected.Fields, actual.Fields, func(left, right pgproto3.FieldDescription) bool {
			return string(left.Name) == string(right.Name) && left.DataTypeOID == right.DataTypeOID &&
				left.TypeModifier == right.TypeModifier
		}) {
		changed := pgwire.NewError(codeNotSupported, "cached plan must not change result type")
		changed.Routine = "RevalidateCachedQuery"
		return changed
	}
	st.describedVersion = sp.getDescribedVersion(shardMap)
	return nil
}
