package main

import (
	"fmt"
	"strings"
)

const (
	rowCount     = 32_000
	copyRowCount = 5 * rowCount
	schemaSQL    = `CREATE TABLE items (
		id bigint, customer_id bigint, tenant_id bigint, account_id bigint, total bigint NOT NULL DEFAULT 0, body text NOT NULL DEFAULT repeat('x', 100),
		PRIMARY KEY (id, customer_id, tenant_id, account_id)) WITH (fillfactor = 70);
		CREATE TABLE copied_items (LIKE items INCLUDING ALL);`
	keyCondition = " WHERE id = :id AND customer_id = :id AND tenant_id = :id AND account_id = :id;\n"
	selectSQL    = "SELECT total, body FROM items" + keyCondition
	updateSQL    = "UPDATE items SET total = total + 1" + keyCondition

	seedClientCount = 32
	// maxPointShardCount keeps the connections of 64 saturating clients within a small machine's memory.
	maxPointShardCount = 4
)

var (
	drawKey    = fmt.Sprintf("\\set id random(0, %d)\n", rowCount-1)
	seedScript = fmt.Sprintf("\\set id :index * %d + :client_id\n\\set index :index + 1\nINSERT INTO items VALUES (:id, :id, :id, :id);\n", seedClientCount)
)

// workload is a pgbench script, or else a COPY that psql runs.
type workload struct {
	name, script, protocol string
	clientCount            int
	// rate is in transactions per second. Zero saturates the endpoint.
	rate int
	// transactionCount, for each client, replaces the duration where connecting would use it up.
	transactionCount int
	// isCopy runs script with psql, and counts rows instead of transactions.
	isCopy bool
	// isMultiShard also runs on the clusters above maxPointShardCount.
	isMultiShard bool
}

var workloads = []workload{
	{name: "read", script: drawKey + selectSQL, protocol: "prepared", clientCount: 64},
	{name: "read-literals", script: drawKey + selectSQL, protocol: "simple", clientCount: 64},
	{name: "read-5000/s", script: drawKey + selectSQL, protocol: "prepared", clientCount: 16, rate: 5000},
	{name: "write", script: drawKey + updateSQL, protocol: "prepared", clientCount: 32},
	{name: "transaction", script: drawKey + "BEGIN;\n" + updateSQL + updateSQL + selectSQL + "COMMIT;\n", protocol: "prepared", clientCount: 32},
	{name: "read-1000-clients", script: drawKey + selectSQL, protocol: "prepared", clientCount: 1000, transactionCount: 100},
	{name: "scatter-1-row", script: drawKey + "SELECT total, body FROM items WHERE id = :id;\n", protocol: "prepared", clientCount: 1, isMultiShard: true},
	{name: "scatter-all-rows", script: "SELECT * FROM items;\n", protocol: "prepared", clientCount: 1, isMultiShard: true},
	{name: "scatter-sorted", script: "SELECT * FROM items ORDER BY id;\n", protocol: "prepared", clientCount: 1, isMultiShard: true},
	{name: "copy-to", script: strings.Repeat("\\copy items TO '/dev/null'\n", copyRowCount/rowCount), isCopy: true, isMultiShard: true},
	{name: "copy-from", script: "\\copy copied_items FROM pstdin\n", isCopy: true, isMultiShard: true},
}

// appliesTo excludes the endpoints with one backend for each client from workloads with more clients than max_connections.
func (w workload) appliesTo(target endpoint, shardCount int) bool {
	return (w.isMultiShard || shardCount <= maxPointShardCount) && (w.clientCount <= 64 || target.name == routerName)
}
