package differential_test

import (
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// compareSchemaDumps requires that pg_dump gives the plain server's output through the router.
func (c *comparison) compareSchemaDumps() {
	routerConfig, err := pgconn.ParseConfig(c.routerDSN)
	require.NoError(c.t, err)
	options := []string{"--no-owner", "--no-acl"}
	require.Equal(c.t, postgrestest.DumpSchema(c.t, c.referenceConfig, options...), postgrestest.DumpSchema(c.t, routerConfig, options...))
}
