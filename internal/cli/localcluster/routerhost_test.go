package localcluster_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// routerHost is the directory and the router of an application's machine.
type routerHost struct {
	t                       *testing.T
	directory, address, dsn string
}

func (h *routerHost) getPath(name string) string { return filepath.Join(h.directory, name) }

func (h *routerHost) writeFile(name, content string) {
	require.NoError(h.t, os.WriteFile(h.getPath(name), []byte(content), 0o600))
}

func (h *routerHost) readFile(name string) string {
	content, err := os.ReadFile(h.getPath(name))
	require.NoError(h.t, err)
	return string(content)
}

// createCertificate returns a self-signed certificate for the host's address, and its key.
func (h *routerHost) createCertificate(commonName string, lifetime time.Duration) (certificatePEM, keyPEM string) {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(h.t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, IPAddresses: []net.IP{net.ParseIP(h.address)}, NotAfter: time.Now().Add(lifetime),
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(h.t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(h.t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

// startRouterHost starts a router with a router's credentials, and a certificate with the common name "first".
func (c *testCluster) startRouterHost() *routerHost {
	h := &routerHost{t: c.t, directory: c.t.TempDir(), address: postgrestest.GenerateLoopbackHost()}
	require.NoError(c.t, os.Link(filepath.Join(c.directory, config.ClusterFileName), h.getPath("pgrekey.yaml")))
	_, err := runCommand("cluster", "credentials",
		"--for-router", filepath.Join(c.directory, "credentials.yaml"), "--output", h.getPath("credentials.yaml"))
	require.NoError(c.t, err)
	certificatePEM, keyPEM := h.createCertificate("first", time.Hour)
	h.writeFile("tls.crt", certificatePEM)
	h.writeFile("tls.key", keyPEM)
	dsn, err := url.Parse(c.routerDSN)
	require.NoError(c.t, err)
	dsn.Host = fmt.Sprint(h.address, ":", config.DefaultRouterPort)
	h.dsn = dsn.String()

	logFile, err := os.Create(filepath.Join(c.directory, "logs", "application.log"))
	require.NoError(c.t, err)
	defer logFile.Close()
	command := exec.Command(executable, "router", "--config", h.getPath("pgrekey.yaml"), "--name", "application", "--listen", dsn.Host,
		"--tls-cert", h.getPath("tls.crt"), "--tls-key", h.getPath("tls.key"))
	command.Stderr = logFile
	router, err := process.Start(command)
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		router.Signal(syscall.SIGKILL)
		<-router.Exited
	})
	waitUntil(c.t, "the router accepts a client that verifies its certificate", func() bool {
		_, err := queryValue[int](h.dsn+"?sslmode=verify-full&sslrootcert="+h.getPath("tls.crt"), waitTimeout, "SELECT 1")
		return err == nil
	})
	return h
}

func (h *routerHost) getServedCommonName(t *testing.T) string {
	return openConnection(t, h.dsn).PgConn().Conn().(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.CommonName
}

func TestRouter_OnAnApplicationHost(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t)
	cluster.startCluster("--shards", "2", "--key", "id", "--routers", "1", "--replicas", "1", "--schema", writeFile(t, testSchema+
		"INSERT INTO items SELECT generate_series(1, 20); CREATE VIEW item_ids AS SELECT id FROM items;"))
	host := cluster.startRouterHost()
	t.Run("reloads its certificate", func(t *testing.T) { testCertificateReload(t, cluster, host) })
	t.Run("cannot administer the cluster", func(t *testing.T) { testAdministrationIsRefused(t, cluster, host) })
	t.Run("detects a deadlock with another router", func(t *testing.T) { testDeadlockDetection(t, cluster, host) })

	t.Run("follows a migration and a move", func(t *testing.T) {
		_, err := openConnection(t, cluster.routerDSN).Exec(t.Context(), "ALTER TABLE items ADD rank integer DEFAULT 7")
		require.NoError(t, err)
		output, err := runCommand("reshard", "run", "--data-dir", cluster.directory, "--shards", "3", "--key", "id")
		require.NoError(t, err)
		require.NotContains(t, output, "was not checked", "the controllers must accept the router's certificate")
		require.Equal(t, 7, requireValue[int](t, host.dsn, "SELECT rank FROM items WHERE id = 1"))
		for id := 1; id <= 20; id++ { // Most of these rows move to another shard.
			require.Equal(t, id+100, requireValue[int](t, host.dsn, "UPDATE items SET id = $2 WHERE id = $1 RETURNING id", id, id+100))
		}
		require.Equal(t, 20, requireValue[int](t, host.dsn, "SELECT count(*) FROM item_ids WHERE id > 100"))
	})

	t.Run("accepts logins without the controllers", func(t *testing.T) {
		for _, controller := range cluster.getStatus().Controllers {
			sendSignal(t, syscall.SIGSTOP, controller.PID)
			defer sendSignal(t, syscall.SIGCONT, controller.PID)
			// A wrong password makes the next login read the verifier again.
			_, err := queryValue[int](host.dsn+"?password=wrong", waitTimeout, "SELECT 1")
			require.ErrorContains(t, err, "28P01")
			require.Equal(t, 20, requireValue[int](t, host.dsn, "SELECT count(*) FROM items"))
		}
	})
}

func testCertificateReload(t *testing.T, cluster *testCluster, host *routerHost) {
	session, firstKeyPEM := openConnection(t, host.dsn), host.readFile("tls.key")
	certificatePEM, keyPEM := host.createCertificate("second", time.Hour)
	expiredPEM, expiredKeyPEM := host.createCertificate("expired", -time.Hour)
	for reason, files := range map[string][2]string{
		"private key does not match public key": {certificatePEM, firstKeyPEM},
		"ends in an incomplete PEM block":       {certificatePEM + certificatePEM[:100], keyPEM},
		"failed to find any PEM data in key":    {certificatePEM, keyPEM[:50]},
		"the certificate is valid only from":    {expiredPEM, expiredKeyPEM},
	} {
		host.writeFile("tls.crt", "") // No intermediate state of the two files is a valid pair.
		host.writeFile("tls.key", files[1])
		host.writeFile("tls.crt", files[0])
		cluster.waitForLog("application", reason)
		require.Equal(t, "first", host.getServedCommonName(t), reason)
	}
	host.writeFile("tls.crt", "\uFEFF"+strings.ReplaceAll(certificatePEM, "\n", "\r\n"))
	host.writeFile("tls.key", keyPEM)
	cluster.waitForLog("application", "reloaded the TLS certificate")
	require.Equal(t, "second", host.getServedCommonName(t))
	require.NoError(t, session.Ping(t.Context()))

	for expected, flags := range map[string][]string{
		"need each other": {"--tls-cert", host.getPath("tls.crt")},
		"does not match":  {"--tls-cert", host.getPath("tls.crt"), "--tls-key", writeFile(t, firstKeyPEM)},
		"no such file":    {"--tls-cert", host.getPath("absent"), "--tls-key", host.getPath("tls.key")},
	} {
		_, err := runCommand(append([]string{"router", "--config", host.getPath("pgrekey.yaml"), "--listen", "127.0.0.1:0"}, flags...)...)
		require.ErrorContains(t, err, expected)
	}
}

func testAdministrationIsRefused(t *testing.T, cluster *testCluster, host *routerHost) {
	credentials := cluster.loadNode().Credentials
	keyLine := strings.Split(credentials.Key, "\n")[1]
	for _, secret := range []string{credentials.AdministratorPassword, credentials.ApplicationPassword, keyLine} {
		require.NotContains(t, host.readFile("credentials.yaml"), secret)
	}
	const expected = "has a router's credentials"
	for _, command := range []string{"reshard abort", "cluster status", "cluster restart", "console", "agent", "controller"} {
		_, err := runCommand(append(strings.Fields(command), "--config", host.getPath("pgrekey.yaml"))...)
		require.ErrorContains(t, err, expected, command)
	}
	_, err := runCommand("cluster", "credentials", "--for-router", host.getPath("credentials.yaml"), "--output", host.getPath("other.yaml"))
	require.ErrorContains(t, err, expected)

	_, err = openConnection(t, host.dsn).Exec(t.Context(), "DROP VIEW item_ids")
	require.ErrorContains(t, err, "this router's credentials do not allow")
	login := "?user=" + credentials.AdministratorUser + "&password=" + credentials.AdministratorPassword
	require.Equal(t, credentials.AdministratorUser, requireValue[string](t, cluster.routerDSN+login, "SELECT current_user::text"))
	_, err = queryValue[int](host.dsn+login, waitTimeout, "SELECT 1")
	require.ErrorContains(t, err, "28P01")
}

func testDeadlockDetection(t *testing.T, cluster *testCluster, host *routerHost) {
	conns := []*pgx.Conn{openConnection(t, host.dsn), openConnection(t, cluster.routerDSN)}
	var updates []string
	for index, shard := range cluster.getStatus().Shards {
		id := requireValue[int](t, shard.Replicas[0].DSN, "SELECT min(id) FROM items")
		updates = append(updates, fmt.Sprint("UPDATE items SET body = '' WHERE id = ", id))
		// The client's timeout replaces the router's, so only the detection of the cycle ends the wait.
		_, err := conns[index].Exec(t.Context(), "BEGIN; SET LOCAL lock_timeout = '1min';"+updates[index])
		require.NoError(t, err)
	}
	results := make(chan error, len(conns))
	for index, conn := range conns {
		go func() { results <- conn.PgConn().Exec(t.Context(), updates[1-index]+"; COMMIT").Close() }()
	}
	require.ErrorContains(t, errors.Join(<-results, <-results), "deadlock detected")
}
