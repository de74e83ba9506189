package sqlroute

import (
	"strconv"

	"github.com/google/uuid"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// ProposedKey is a generated key of one row of an INSERT that is known before the statement runs.
type ProposedKey struct {
	Table *catalog.Table
	Index *catalog.UniqueIndex
	// Values has the text of each of catalog.Table.ListKeyInputs, and Hash is that of the first.
	Values []string
	Hash   uint64
}

// collectProposedKeys appends the keys of the inserted row r to Request.ProposedKeys.
func (r *tableReference) collectProposedKeys(in inputs) {
	for table, index := range catalog.IterateGeneratedKeys([]catalog.Table{*r.table}) {
		key, names := ProposedKey{Table: table, Index: index}, table.ListKeyInputs(index)
		for _, name := range names {
			value, isExact := r.findConstraint(name).evaluateSingle(in)
			text, hasText := formatProposedValue(value)
			if !isExact || !hasText {
				break
			}
			if key.Values = append(key.Values, text); len(key.Values) == 1 {
				key.Hash = value.computeHash()
			}
		}
		if len(key.Values) == len(names) {
			*in.request.ProposedKeys = append(*in.request.ProposedKeys, key)
		}
	}
}

// formatProposedValue returns the text of a value that is not null and has one of the types that a unique default can have.
func formatProposedValue(value datum) (text string, hasText bool) {
	switch {
	case value.isNull:
		return "", false
	case value.valueType == keyspace.TypeInteger:
		return strconv.FormatInt(value.integer, 10), true
	case value.valueType == keyspace.TypeUUID:
		return uuid.UUID(value.uuid).String(), true
	}
	return string(value.text), value.valueType == keyspace.TypeText
}
