package router_test

import (
	"fmt"
	"testing"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func BenchmarkRun_RowMove(b *testing.B) {
	c := startCluster(b, 2, 0, router.Options{})
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	for _, rowCount := range []int{1, 1000} {
		executeSQL(b, conn, fmt.Sprintf("DELETE FROM items; INSERT INTO items SELECT n, %d, 1 FROM generate_series(1, %d) AS n", first, rowCount))
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			for b.Loop() {
				executeSQL(b, conn, "UPDATE items SET customer_id = $1 WHERE customer_id = $2", second, first)
				first, second = second, first
			}
		})
	}
}
