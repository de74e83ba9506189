package sizing

// maxReservedConnectionCount is about twice the connections that a move has on one primary.
const maxReservedConnectionCount = 64

// CountReservedConnections returns how many of a server's maxConnectionCount connections the routers leave to pgrekey itself.
func CountReservedConnections(maxConnectionCount int) int {
	return min(maxReservedConnectionCount, maxConnectionCount/3)
}
