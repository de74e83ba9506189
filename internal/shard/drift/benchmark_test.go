package drift_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

func BenchmarkDescribe(b *testing.B) {
	for _, tableCount := range []int{10, 1000, 4000} {
		ctx, conn, cache := b.Context(), postgrestest.StartServer(b).Connect(b), drift.NewCache()
		for index := range tableCount {
			_, err := conn.Exec(ctx, fmt.Sprintf(`CREATE TABLE public.table%d (id serial PRIMARY KEY, code int UNIQUE, body text);
				GRANT ALL ON public.table%[1]d TO app; CREATE FUNCTION public.function%[1]d() RETURNS int RETURN 1`, index))
			require.NoError(b, err)
		}
		runBenchmark := func(name string, read func() (any, error)) {
			b.Run(fmt.Sprintf("%s/%d tables", name, tableCount), func(b *testing.B) {
				_, err := read()
				for err == nil && b.Loop() {
					_, err = read()
				}
				require.NoError(b, err)
			})
		}
		runBenchmark("cached", func() (any, error) {
			return cache.DescribeShard(ctx, conn, "shard", drift.Options{}, shardconn.Standbys{})
		})
		runBenchmark("uncached", func() (any, error) { return drift.ReadDescription(ctx, conn, drift.Options{}) })
	}
}
