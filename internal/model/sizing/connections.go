package sizing

// maxReservedConnectionCount is about twice the connections that a move has on one primary.
const maxReservedConnectionCount = 64

// CountReservedConnections returns how many connections the routers leave to pgrekey itself.
// availableCount is the server's max_connections without the sessions of direct clients, which no router can close.
func CountReservedConnections(availableCount int) int {
	return min(maxReservedConnectionCount, availableCount/3)
}
