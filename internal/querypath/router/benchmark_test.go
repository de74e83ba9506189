package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// BenchmarkRun measures the latency of one client, directly and through the router. Allocations include the client's.
func BenchmarkRun(b *testing.B) {
	c := startCluster(b, 1, 0, router.Options{})
	executeSQL(b, c.openConnection(), insertSQL, 1, 1, 1)
	for _, endpoint := range [][2]string{{"direct", c.servers[0].Address}, {"router", c.address}} {
		for _, statement := range [][2]string{{"read", readSQL}, {"write", incrementSQL}} {
			for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol} {
				b.Run(endpoint[0]+"/"+statement[0]+"/"+mode.String(), func(b *testing.B) {
					conn := c.connectTo(endpoint[1])
					b.ReportAllocs()
					for b.Loop() {
						if _, err := conn.Exec(b.Context(), statement[1], mode, 1, 1, 1); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
		}
	}
}
