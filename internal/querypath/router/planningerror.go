package router

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// confirmPlanningError returns a transientError if the shard of destination no longer serves it, and else cause, which that shard
// has returned. A statement that fails before its execution never reaches its own assertion, and a retired shard lacks the later DDL.
func (c *shardConnector) confirmPlanningError(shardMap *shardmap.Map, destination *shardmap.Destination, cause error) error {
	code := pgwire.GetCode(cause)
	if isTransient(cause) || c.transaction.FindPinned(destination.Shard) != nil ||
		!slices.ContainsFunc(planningErrorClasses, func(class string) bool { return strings.HasPrefix(code, class) }) {
		return cause
	}
	p, err := c.acquireOutsideTransaction(destination.Shard)
	if err != nil {
		return err
	}
	defer p.releaseConnection()
	var arguments fenceArguments
	arguments.encodeValues(shardMap.Epoch, destination)
	p.beginBatch()
	p.queueStep(pool.Statement{SQL: fencesql.ReadAssertion}, &arguments.Arguments)
	p.sendBatch()
	p.drainBatch()
	if err := p.getResult(); isTransient(err) {
		return err
	}
	return cause
}

// planningErrorClasses has the SQLSTATE classes of an invalid constant, an unknown schema and any other unknown or mismatched object.
var planningErrorClasses = []string{"22", "3F", "42"}
