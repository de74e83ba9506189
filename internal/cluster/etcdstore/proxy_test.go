package etcdstore_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
)

// proxiedStore is a store whose connection to a member passes through a TCP proxy.
type proxiedStore struct {
	*etcdstore.Store
	// byteCount is the traffic in both directions.
	byteCount atomic.Int64
	mutex     sync.Mutex
	// connectionCtx closes every connection when it ends.
	connectionCtx context.Context
	disconnect    context.CancelFunc
}

func openProxiedStore(t *testing.T, node *config.Node) *proxiedStore {
	t.Helper()
	controller := node.Controllers[0]
	memberAddress := controller.FormatEtcdClientAddress()
	listener, err := net.Listen("tcp", net.JoinHostPort(controller.Address, "0"))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxied := &proxiedStore{}
	proxied.acceptConnections(t.Context())
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxied.forwardConnection(client, memberAddress)
		}
	}()
	controller.EtcdClientPort = listener.Addr().(*net.TCPAddr).Port
	proxied.Store = openStore(t, &config.Node{
		Cluster: &config.Cluster{Controllers: []config.Controller{controller}}, Credentials: node.Credentials,
	})
	return proxied
}

// acceptConnections forwards connections until ctx ends or disconnect is called.
func (p *proxiedStore) acceptConnections(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connectionCtx, p.disconnect = context.WithCancel(ctx)
}

func (p *proxiedStore) forwardConnection(client net.Conn, memberAddress string) {
	defer client.Close()
	p.mutex.Lock()
	ctx := p.connectionCtx
	p.mutex.Unlock()
	member, err := new(net.Dialer).DialContext(ctx, "tcp", memberAddress)
	if err != nil {
		return
	}
	defer member.Close()
	context.AfterFunc(ctx, func() { member.Close() })
	go func() { _, _ = io.Copy(member, io.TeeReader(client, p)) }()
	_, _ = io.Copy(client, io.TeeReader(member, p))
}

// Write adds the length of data to byteCount.
func (p *proxiedStore) Write(data []byte) (int, error) {
	p.byteCount.Add(int64(len(data)))
	return len(data), nil
}
