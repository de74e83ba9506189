package router

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// PostgreSQL infers the type of a parameter from its first use. A part of a split INSERT can lack that use, and
// a hidden column can precede it. So a statement that repeats an untyped parameter is described before it runs.

// repeatsUntypedParameter reports whether sql uses a parameter more than once whose element of parameterTypes is unspecified.
// A match inside a constant or a comment costs only the description.
func repeatsUntypedParameter(sql string, parameterTypes []uint32) bool {
	if !slices.ContainsFunc(parameterTypes, isUnspecifiedType) {
		return false
	}
	isUsed := make([]bool, len(parameterTypes))
	for {
		var isFound bool
		if _, sql, isFound = strings.Cut(sql, "$"); !isFound {
			return false
		}
		number := 0
		for ; sql != "" && sql[0] >= '0' && sql[0] <= '9' && number <= len(isUsed); sql = sql[1:] {
			number = 10*number + int(sql[0]-'0')
		}
		if number < 1 || number > len(isUsed) || !isUnspecifiedType(parameterTypes[number-1]) {
			continue
		}
		if isUsed[number-1] {
			return true
		}
		isUsed[number-1] = true
	}
}

func isUnspecifiedType(oid uint32) bool { return oid == 0 || oid == pgtype.UnknownOID }

// declareUserTypes precedes an execution on several shards. Other statements leave
// user-defined types to each shard's inference, and so outlast a migration that replaces an enum. checkDescription notices another inferred type.
func (st *statement) declareUserTypes() {
	if st.hasRepeatedParameter && !st.declaresUserTypes {
		st.declaresUserTypes = true
		st.encodeShardParameterTypes()
	}
}

// getDeclaredTypes returns the types of the client's parameters that a shard receives.
func (st *statement) getDeclaredTypes() []uint32 {
	if st.declaresUserTypes {
		return st.valueTypes
	}
	return st.parameterTypes
}
