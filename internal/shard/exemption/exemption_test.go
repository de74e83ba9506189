package exemption_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// attachedSchema leaves the session with the privileges of an attached server's login.
const attachedSchema = `CREATE ROLE mover IN ROLE app; GRANT SET ON PARAMETER session_replication_role TO mover;
	CREATE TABLE public.orders (created_at timestamptz CONSTRAINT "In the past" CHECK (created_at <= now()), total int CHECK (total > 0));
	ALTER TABLE public.orders OWNER TO app; GRANT CREATE ON DATABASE app TO mover; SET SESSION AUTHORIZATION mover`

func TestExemptConstraints_NeedsNoSuperuser(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		ctx, conn := t.Context(), postgrestest.StartServer(t).Connect(t)
		_, err := conn.Exec(ctx, attachedSchema)
		require.NoError(t, err)
		// The row comes from a server whose clock is ahead.
		insertRow := func(replicationRole string) error {
			_, err := conn.Exec(ctx, "SET LOCAL session_replication_role = "+replicationRole+
				"; INSERT INTO public.orders VALUES (now() + '1 min', 1)")
			return err
		}
		readDigests := func() drift.Digests {
			digests, err := drift.ReadDigests(ctx, conn, drift.ScopeSchema)
			require.NoError(t, err)
			return digests
		}
		expectedDigests := readDigests()
		writeErr := &exemption.WriteError{TableNames: []string{"public.orders"}, Err: insertRow("replica")}
		for _, expectedNames := range [][]string{{"In the past"}, nil} {
			names, err := exemption.ExemptConstraints(ctx, conn, writeErr)
			require.NoError(t, err)
			require.Equal(t, expectedNames, names)
		}
		require.NoError(t, insertRow("replica"))
		require.Equal(t, "23514", postgres.GetSQLState(insertRow("origin")))
		require.Equal(t, expectedDigests, readDigests())

		for range 2 {
			require.NoError(t, exemption.RestoreConstraints(ctx, conn))
		}
		require.Equal(t, "23514", postgres.GetSQLState(insertRow("replica")))
		require.Equal(t, expectedDigests, readDigests())
		_, err = conn.Exec(ctx, `ALTER TABLE public.orders DROP CONSTRAINT "In the past",
			ADD CONSTRAINT "In the past" CHECK (created_at <= now()) NOT VALID`)
		require.NoError(t, err)
		require.NotEqual(t, expectedDigests, readDigests(), "the override hides the application's DDL")
	})
}
