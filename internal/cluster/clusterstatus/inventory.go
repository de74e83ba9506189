package clusterstatus

import (
	"context"

	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
)

const inventoryServiceName = "pgrekey.Inventory"

// RegisterInventory serves buildInventory's result.
func RegisterInventory(server *grpc.Server, buildInventory func() maprestore.Inventory) {
	registerReport(server, inventoryServiceName, buildInventory)
}

// FetchInventory returns the inventory of the agent at the other end of connection.
func FetchInventory(ctx context.Context, connection *grpc.ClientConn) (*maprestore.Inventory, error) {
	return fetchReport[maprestore.Inventory](ctx, connection, inventoryServiceName)
}
