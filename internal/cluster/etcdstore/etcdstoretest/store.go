// Package etcdstoretest starts a real etcd member for tests.
package etcdstoretest

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// StartStore starts a cluster of one member, which is deleted when the test ends.
// It returns the member's store, and the configuration with which others can be opened.
func StartStore(t testing.TB) (*etcdstore.Store, *config.Node) {
	t.Helper()
	node := CreateNode(t)
	member, err := etcdstore.NewMember(node, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(member.Close)
	require.NoError(t, member.Start(t.Context()))
	return member.GetStore(), node
}

// CreateNode returns the configuration of a cluster's only controller, which has no data yet.
func CreateNode(t testing.TB) *config.Node {
	t.Helper()
	shorttest.SkipServerTest(t)
	credentials, err := auth.GenerateCredentials()
	require.NoError(t, err)
	controller := config.Controller{
		Name: "controller", Address: postgrestest.GenerateLoopbackHost(),
		APIPort: config.DefaultAPIPort, EtcdClientPort: config.DefaultEtcdClientPort, EtcdPeerPort: config.DefaultEtcdPeerPort,
	}
	return &config.Node{
		Cluster: &config.Cluster{DataDirectory: t.TempDir(), Controllers: []config.Controller{controller}},
		Name:    controller.Name, Credentials: credentials,
	}
}
