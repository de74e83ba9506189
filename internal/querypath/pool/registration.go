package pool

import (
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const codeUndefinedSchema = "3F000"

// dialRegistered is dialServer for a connection that must outlast the end of a shard's direct sessions.
func (r *rolePool) dialRegistered(settings map[string]string) (*Connection, error) {
	connection, err := r.dialServer(settings)
	if err != nil {
		return nil, err
	}
	// No session is ended in a database without a fence.
	if _, err := connection.queryWithTimeout(postgres.RegisterSessionSQL); err != nil && pgwire.GetCode(err) != codeUndefinedSchema {
		connection.close()
		return nil, connection.markLost(err)
	}
	return connection, nil
}
