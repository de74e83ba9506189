package rpc

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC's default pool has no size between 32 kB and 1 MB, so each piece of a backfill would hold and clear 1 MB.
func init() { //nolint:gochecknoinits // gRPC accepts the codec's pool only during initialization.
	bufferPool, err := mem.NewBinaryTieredBufferPool(8, 12, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23)
	if err != nil {
		panic(err)
	}
	experimental.SetDefaultBufferPool(bufferPool)
}
