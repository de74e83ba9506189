package router

import (
	"bytes"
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
// It keeps the types of the parameters if they still exist.
func (sp *statementPreparer) checkDescription(st *statement, shardMap *shardmap.Map) error {
	hasRows, infersUserTypes := st.rowDescription.GetType() != pgwire.TypeNoData, !slices.Equal(st.getDeclaredTypes(), st.valueTypes)
	if !hasRows && !infersUserTypes {
		return nil
	}
	present := *st
	err := sp.readDescription(&present, sp.shards.selectAnyShard(shardMap))
	if err == nil && infersUserTypes && !bytes.Equal(present.parameterDescription, st.parameterDescription) {
		// The client encodes its values for the described types, so the shards must cast from those.
		declared := present
		declared.declaresUserTypes = true
		declared.encodeShardParameterTypes()
		if err = sp.readDescription(&declared, sp.shards.selectAnyShard(shardMap)); err == nil {
			present = declared
		} else if !isTransient(err) && sp.transaction.canContinue() {
			st.hasLostParameterType, err = true, nil
		}
	}
	if err != nil {
		return err
	}
	var expected, actual pgproto3.RowDescription
	if hasRows && (expected.Decode(st.rowDescription.GetBody()) != nil || actual.Decode(present.rowDescription.GetBody()) != nil ||
		!slices.EqualFunc(expected.Fields, actual.Fields, func(left, right pgproto3.FieldDescription) bool {
			return string(left.Name) == string(right.Name) && left.DataTypeOID == right.DataTypeOID &&
				left.TypeModifier == right.TypeModifier
		})) {
		return newChangedDescriptionError("cached plan must not change result type")
	}
	st.declaresUserTypes, st.shardParameterTypes = present.declaresUserTypes, present.shardParameterTypes
	st.describedVersion = sp.getDescribedVersion(shardMap)
	return nil
}

// checkParameterFormats follows checkDescription. A text value means the same for the type that a shard now infers, and a binary one need not.
func (st *statement) checkParameterFormats(arguments *pgwire.Arguments) error {
	if !st.hasLostParameterType {
		return nil
	}
	for index, declaredType := range st.getDeclaredTypes() {
		if declaredType != st.valueTypes[index] && arguments.Formats[index] == pgwire.FormatBinary && arguments.Values[index] != nil {
			return newChangedDescriptionError("cached plan must not change parameter type")
		}
	}
	return nil
}

func newChangedDescriptionError(message string) error {
	changed := pgwire.NewError(codeNotSupported, "%s", message)
	changed.Routine = "RevalidateCachedQuery"
	return changed
}
