package reader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// An update reads pg_publication_namespace after the IDs of its table's publications and before their rows,
// so a lock on it stops the update there.
func TestDropPublication_DoesNotFailAConcurrentUpdate(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		server := postgrestest.StartServer(t)
		admin, lockHolder, writer, dropper := server.Connect(t), server.Connect(t), server.Connect(t), server.Connect(t)
		waitUntil := func(query string) {
			require.Eventually(t, func() (isTrue bool) {
				return admin.QueryRow(t.Context(), query).Scan(&isTrue) == nil && isTrue
			}, time.Minute, 5*time.Millisecond, query)
		}
		_, err := admin.Exec(t.Context(), "CREATE TABLE public.items (id integer PRIMARY KEY); CREATE PUBLICATION "+
			change.PublicationName+" FOR TABLE public.items")
		require.NoError(t, err)
		_, err = lockHolder.Exec(t.Context(), "BEGIN; LOCK pg_publication_namespace")
		require.NoError(t, err)

		updateResult, dropResult := make(chan error, 1), make(chan error, 1)
		go func() { updateResult <- writer.PgConn().Exec(t.Context(), "UPDATE public.items SET id = 1").Close() }()
		waitUntil("SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		go func() { dropResult <- dropPublication(t.Context(), dropper) }()
		waitUntil("SELECT NOT EXISTS (SELECT FROM pg_publication_rel)")
		_, err = lockHolder.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)

		require.NoError(t, <-dropResult)
		require.NoError(t, <-updateResult)
		waitUntil("SELECT NOT EXISTS (SELECT FROM pg_publication)")
		require.NoError(t, dropPublication(t.Context(), dropper), "the second call")
	})
}
