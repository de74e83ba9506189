package sqlroute

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// plainTypeNames has types whose input function alone turns a string constant into a value. A domain's also applies its modifier and checks.
var plainTypeNames = []string{"bytea", "date", "int2", "int4", "int8", "numeric", "text", "timestamp", "timestamptz", "uuid", "varchar"}

// isPlainCast reports whether cast, which may be nil, gives a parameter the value that it gives a string constant.
func isPlainCast(cast *pg.TypeCast) bool {
	return cast == nil || cast.TypeName.Typmods == nil && slices.Contains(plainTypeNames, getBuiltinName(cast.TypeName.Names))
}

// listComparedParameters returns the number of each parameter in a term `column = $n`, where it gets the type that a string constant would.
func listComparedParameters(whereClause *pg.Node) (numbers []int32) {
	if conjunction := whereClause.GetBoolExpr(); conjunction != nil {
		for _, argument := range conjunction.Args {
			numbers = append(numbers, listComparedParameters(argument)...)
		}
	} else if term := whereClause.GetAExpr(); term.GetKind() == pg.A_Expr_Kind_AEXPR_OP && getString(term.Name[0]) == "=" &&
		term.Lexpr.GetColumnRef() != nil && isPlainCast(term.Rexpr.GetTypeCast()) {
		if parameter := cmp.Or(term.Rexpr.GetTypeCast().GetArg(), term.Rexpr).GetParamRef(); parameter != nil {
			numbers = append(numbers, parameter.Number)
		}
	}
	return numbers
}

// ParameterizeLiterals returns an equivalent of a code-free point read with parameters for its literals: the text, the values in
// text format, and the wire form of their types. No value can give such a read a better plan. For any other statement, values is nil.
func (p *Plan) ParameterizeLiterals() (sql string, values [][]byte, types []byte) {
	if p.literals == nil || !p.IsPointRead() || !p.IsCodeFree() || len(p.hint.values) > 0 {
		return "", nil, nil
	}
	for index, text := range p.literals {
		value, typeOID := []byte(text), uint32(pgtype.Int8OID)
		integer, err := strconv.ParseInt(string(text), 10, 64)
		switch {
		case text[0] == '\'' && slices.Contains(p.query.comparedParameters, int32(index+1)): //nolint:gosec // At most MaxParameterCount.
			decoded, _ := text.getDatum()
			value, typeOID = append([]byte{}, decoded.text...), 0
		case err != nil, integer == -math.MinInt32: // The parser folds a minus sign into that constant, which makes it an integer.
			return "", nil, nil
		case integer >= math.MinInt32 && integer <= math.MaxInt32:
			typeOID = pgtype.Int4OID
		}
		values, types = append(values, value), binary.BigEndian.AppendUint32(types, typeOID)
	}
	return p.query.sql, values, types
}
