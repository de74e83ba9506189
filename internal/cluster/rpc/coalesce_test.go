package rpc_test

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
)

func readCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkDialer_Send reports the CPU time of both sides for a request of 256 kB.
func BenchmarkDialer_Send(b *testing.B) {
	credentials, err := auth.GenerateCredentials()
	require.NoError(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	server, dialer := rpc.NewServer(credentials), rpc.NewDialer(credentials)
	discard := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		return &wrapperspb.BytesValue{}, decode(&wrapperspb.BytesValue{})
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Test", Methods: []grpc.MethodDesc{{MethodName: "Send", Handler: discard}}}, nil)
	go func() { _ = server.Serve(listener) }() // A failure shows in the calls.
	defer server.Stop()
	defer dialer.Close()
	connection, err := dialer.GetConnection(listener.Addr().String())
	require.NoError(b, err)
	request, startNanoseconds := wrapperspb.Bytes(make([]byte, 256<<10)), readCPUNanoseconds(b)
	for b.Loop() {
		require.NoError(b, connection.Invoke(b.Context(), "/Test/Send", request, &wrapperspb.BytesValue{}))
	}
	b.ReportMetric(float64(readCPUNanoseconds(b)-startNanoseconds)/float64(b.N), "cpu-ns/op")
}
