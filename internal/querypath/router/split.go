package router

import (
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// maxCachedPartBytes keeps the parts of large INSERT statements, whose row counts rarely recur, out of the connections' caches.
const maxCachedPartBytes = 2048

// selectPart returns the statement and the arguments for target: the portal's own, unless target has a part of a split INSERT.
func (p *portal) selectPart(target *sqlroute.Target) (*statement, *pgwire.Arguments) {
	if target.ParameterIndexes == nil {
		return p.statement, &p.arguments
	}
	whole := p.statement
	part := &statement{
		plan: whole.plan, parameterCount: len(target.ParameterIndexes), isSingleUse: whole.isSingleUse ||
			len(target.SQL) > maxCachedPartBytes, declaresUserTypes: whole.declaresUserTypes,
	}
	arguments := &pgwire.Arguments{ResultFormats: p.arguments.ResultFormats}
	for _, index := range target.ParameterIndexes {
		part.parameterTypes, part.valueTypes = append(part.parameterTypes, whole.parameterTypes[index]),
			append(part.valueTypes, whole.valueTypes[index])
		arguments.Append(p.arguments.Values[index], p.arguments.Formats[index])
	}
	part.encodeShardParameterTypes()
	return part, arguments
}
