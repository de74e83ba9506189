package localcluster_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// sendRequest returns nil if a handler of the server answered. A nil tlsConfig connects without TLS.
type sendRequest func(ctx context.Context, tlsConfig *tls.Config) error

func newHTTPRequest(address, path string) sendRequest {
	return func(ctx context.Context, tlsConfig *tls.Config) error {
		scheme := "https"
		if tlsConfig == nil {
			scheme = "http"
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+address+path, nil)
		if err != nil {
			return err
		}
		response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusBadRequest { // The answer of a TLS server to plain HTTP.
			return fmt.Errorf("the status is %s", response.Status)
		}
		return nil
	}
}

func newGRPCRequest(address, method string) sendRequest {
	return func(ctx context.Context, tlsConfig *tls.Config) error {
		transport := insecure.NewCredentials()
		if tlsConfig != nil {
			transport = credentials.NewTLS(tlsConfig)
		}
		connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transport))
		if err != nil {
			return err
		}
		defer connection.Close()
		err = connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{})
		connection.WaitForStateChange(ctx, connectivity.Connecting) // gRPC publishes a state only after it has unblocked the call.
		// A handler may refuse the empty request, but only a connection that was accepted is ready.
		if status.Code(err) == codes.Unimplemented || connection.GetState() != connectivity.Ready {
			return err
		}
		return nil
	}
}

func (c *testCluster) getRouterRegistration() (router shardmap.Router) {
	store := c.openStore()
	waitUntil(c.t, "the router has registered", func() bool {
		routers, err := store.ListRouters(c.t.Context())
		require.NoError(c.t, err)
		if len(routers) > 0 {
			router = routers[0]
		}
		return len(routers) > 0
	})
	return router
}

// Each listener must answer the cluster's own credentials, so that a refusal is not that of a closed port.
func TestListeners_RefuseInvalidCredentials(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--replicas", "1")
	node := cluster.loadNode()
	otherCredentials, err := auth.GenerateCredentials()
	require.NoError(t, err)
	// The clients accept the server, so each refusal is the server's.
	withoutCertificate, withOtherCertificate := node.Credentials.BuildClientTLSConfig(), node.Credentials.BuildClientTLSConfig()
	withoutCertificate.Certificates = nil
	withOtherCertificate.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &otherCredentials.BuildClientTLSConfig().Certificates[0], nil
	}
	routerCredentials, err := node.Credentials.IssueRouterCredentials()
	require.NoError(t, err)
	withRouterCertificate := routerCredentials.BuildClientTLSConfig()
	withRouterCertificate.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &withRouterCertificate.Certificates[0], nil
	}
	clusterStatus, controller := cluster.getStatus(), node.Controllers[0]

	for name, send := range map[string]sendRequest{
		"router admin listener": newHTTPRequest(cluster.getRouterRegistration().AdminAddress, "/"),
		"admin API":             newHTTPRequest(controller.FormatAPIAddress(), clusterstatus.ControllerReportPath),
		"agent":                 newGRPCRequest(clusterStatus.Agents[0].Address, "/pgrekey.Agent/GetReport"),
		"shuffle":               newGRPCRequest(clusterStatus.Agents[0].Address, shufflepb.Shuffle_OpenStream_FullMethodName),
		"etcd client port":      newGRPCRequest(controller.FormatEtcdClientAddress(), "/etcdserverpb.Maintenance/Status"),
		"etcd peer port":        newHTTPRequest(controller.FormatEtcdPeerAddress(), "/members"),
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, send(t.Context(), node.Credentials.BuildClientTLSConfig()))
			require.Error(t, send(t.Context(), nil), "without TLS")
			require.Error(t, send(t.Context(), withoutCertificate), "without a certificate")
			require.Error(t, send(t.Context(), withOtherCertificate), "with a certificate of another CA")
			require.Equal(t, name == "etcd client port", send(t.Context(), withRouterCertificate) == nil, "with a router's certificate")
		})
	}

	for name, dsn := range map[string]string{"router SQL port": cluster.routerDSN, "PostgreSQL": clusterStatus.Shards[0].Replicas[0].DSN} {
		t.Run(name, func(t *testing.T) {
			logIn := func(change func(*pgconn.Config)) error {
				login, err := pgconn.ParseConfig(dsn)
				require.NoError(t, err)
				login.Fallbacks = nil
				change(login)
				conn, err := pgconn.ConnectConfig(t.Context(), login)
				if err != nil {
					return err
				}
				return conn.Close(t.Context())
			}
			require.NoError(t, logIn(func(*pgconn.Config) {}))
			require.ErrorContains(t, logIn(func(login *pgconn.Config) { login.Password = "" }), "28P01")
			require.ErrorContains(t, logIn(func(login *pgconn.Config) { login.Password = otherCredentials.ApplicationPassword }), "28P01")
			require.ErrorContains(t, logIn(func(login *pgconn.Config) { login.User = "unknown" }), "28P01")
			// With version 1.3, a client can write before it has read the server's alert, and get only a reset.
			withOtherCertificate := withOtherCertificate.Clone()
			withOtherCertificate.MinVersion, withOtherCertificate.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
			expectedError := "28P01"
			if name == "PostgreSQL" { // A shard ends the TLS handshake before it asks for a password, so the right one fails too.
				expectedError = "remote error: tls: error decrypting message" // The alert for a wrong signature: both authorities have one name.
				require.ErrorContains(t, logIn(func(login *pgconn.Config) { login.TLSConfig = withOtherCertificate }), expectedError)
			}
			require.ErrorContains(t, logIn(func(login *pgconn.Config) { login.Password, login.TLSConfig = "", withOtherCertificate }), expectedError)
		})
	}
}
