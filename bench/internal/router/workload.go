package router

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	rowCount  = 32_000
	schemaSQL = `CREATE TABLE items (
		id bigint, customer_id bigint, tenant_id bigint, account_id bigint, total bigint NOT NULL DEFAULT 0,
			body text NOT NULL DEFAULT repeat('x', 100),
		PRIMARY KEY (id, customer_id, tenant_id, account_id)) WITH (fillfactor = 70);
		CREATE TABLE copied_items (LIKE items INCLUDING ALL);`
	keyCondition = " WHERE id = :id AND customer_id = :id AND tenant_id = :id AND account_id = :id;\n"
	selectSQL    = "SELECT total, body FROM items" + keyCondition
	updateSQL    = "UPDATE items SET total = total + 1" + keyCondition

	copyFromScript = "COPY copied_items FROM STDIN;\n"

	seedClientCount = 32
)

var (
	drawKey    = fmt.Sprintf("\\set id random(0, %d)\n", rowCount-1)
	seedScript = fmt.Sprintf("\\set id :index * %d + :client_id\n\\set index :index + 1\nINSERT INTO items VALUES (:id, :id, :id, :id);\n",
		seedClientCount)
)

// workload is a pgbench script, or else a COPY that psql runs.
type workload struct {
	name, script, protocol string
	clientCount            int
	// rate is in transactions per second. Zero saturates the endpoint.
	rate int
	// transactionCount, for each client, replaces the duration.
	transactionCount int
	// copyCount, unless zero, is the number of times that psql runs script. Rows are then counted instead of transactions.
	copyCount int
	// copyRowCount and bodyBytes describe the rows of one COPY.
	copyRowCount, bodyBytes int
	// endpoints names those that it runs on.
	endpoints []string
	// maxShardCount is that of the largest cluster that it runs on. Zero stands for one.
	maxShardCount int
}

var (
	allEndpoints     = []string{postgresName, pgBouncerName, routerName, singleCoreRouterName}
	defaultEndpoints = []string{postgresName, pgBouncerName, routerName}
	bulkEndpoints    = []string{postgresName, routerName}
)

var workloads = []workload{
	{name: "read", script: drawKey + selectSQL, protocol: "prepared", clientCount: 64, endpoints: allEndpoints, maxShardCount: 4},
	{name: "read-literals", script: drawKey + selectSQL, protocol: "simple", clientCount: 64, endpoints: allEndpoints},
	{name: "read-5000/s", script: drawKey + selectSQL, protocol: "prepared", clientCount: 16, rate: 5000, endpoints: allEndpoints},
	{name: "write", script: drawKey + updateSQL, protocol: "prepared", clientCount: 32, endpoints: defaultEndpoints},
	{
		name: "transaction", script: drawKey + "BEGIN;\n" + updateSQL + updateSQL + selectSQL + "COMMIT;\n",
		protocol: "prepared", clientCount: 32, endpoints: defaultEndpoints,
	},
	{
		name: "read-1000-clients", script: drawKey + selectSQL, protocol: "prepared", clientCount: 1000,
		transactionCount: 100, endpoints: []string{routerName},
	},
	newScatterWorkload("scatter-1-row", drawKey+"SELECT total, body FROM items WHERE id = :id;\n", 500),
	newScatterWorkload("scatter-all-rows", "SELECT * FROM items;\n", 15),
	newScatterWorkload("scatter-sorted", "SELECT * FROM items ORDER BY id;\n", 15),
	newCopyWorkload("copy-to", "\\copy items TO '/dev/null'\n", 5, rowCount, 100),
	newCopyWorkload("copy-from", copyFromScript, 1, 500_000, 100),
	newCopyWorkload("copy-from-wide", copyFromScript, 1, 50_000, 1500),
	newCopyWorkload("copy-from-100-rows", copyFromScript, 300, 100, 100),
}

func newScatterWorkload(name, script string, transactionCount int) workload {
	return workload{
		name: name, script: script, protocol: "prepared", clientCount: 1, transactionCount: transactionCount,
		endpoints: bulkEndpoints, maxShardCount: shardmap.MaxShardCount,
	}
}

func newCopyWorkload(name, script string, copyCount, copyRowCount, bodyBytes int) workload {
	return workload{
		name: name, script: script, copyCount: copyCount, copyRowCount: copyRowCount, bodyBytes: bodyBytes,
		endpoints: bulkEndpoints, maxShardCount: shardmap.MaxShardCount,
	}
}

func (w workload) appliesTo(target endpoint, shardCount int) bool {
	return shardCount <= max(1, w.maxShardCount) && slices.Contains(w.endpoints, target.name)
}
