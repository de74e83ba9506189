package sqlroute

import "github.com/pgrekey/pgrekey/internal/shardmap"

// unknownTenant is shared by the statements that have no single value for the first column of a key.
const unknownTenant = 1

// ComputeTenant returns a hash, never zero, of the value that the statement gives the
// first column of the shard key. During a move it prefers the new key.
func (p *Plan) ComputeTenant(shardMap *shardmap.Map, request *Request) uint64 {
	if p.query == nil || len(request.Values) < p.ParameterCount {
		return unknownTenant
	}
	in := inputs{request, p.literals}
	if shardMap.Move.IsFencedByRange() {
		if tenant := p.query.hashFirstKeyColumn(shardMap.Move.Target, in); tenant != unknownTenant {
			return tenant
		}
	}
	return p.query.hashFirstKeyColumn(shardMap.GetServingLayout(), in)
}

func (q *query) hashFirstKeyColumn(layout *shardmap.Layout, in inputs) uint64 {
	for index := range q.references {
		reference := &q.references[index]
		if columns := layout.TableKeys[reference.tableName].Columns; len(columns) > 0 {
			if value, isExact := reference.findConstraint(columns[0].Name).evaluateSingle(in); isExact {
				return max(value.computeHash(), unknownTenant+1)
			}
		}
	}
	return unknownTenant
}
