package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	postgresName, pgBouncerName      = "postgres", "pgbouncer"
	routerName, singleCoreRouterName = "router", "router-1core"

	proxyHost         = "127.0.0.1"
	proxyStartTimeout = 10 * time.Second
	// Session pooling is PgBouncer's cheapest mode, and the only one with prepared statements before version 1.21.
	pgBouncerConfiguration = `[databases]
* = host=%s port=%d
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
unix_socket_dir =
auth_type = scram-sha-256
auth_file = %s
pool_mode = session
default_pool_size = 100
server_tls_sslmode = require
`
)

// endpoint is what a client connects to.
type endpoint struct {
	name, host, sslMode string
	port                uint16
	// pid is the proxy's process, or 0.
	pid int
}

// testbed is a seeded cluster and its endpoints.
type testbed struct {
	options
	cluster        *tempcluster.Cluster
	installation   *postgres.Installation
	directory      string
	login          *pgconn.Config
	endpoints      []endpoint
	postmasterPIDs []int
	proxies        []*exec.Cmd
	// copyRunCount is the id of the rows of the latest COPY measurement.
	copyRunCount int
}

// createTestbed creates the directories. The caller must call destroy.
func createTestbed(o options) (bed *testbed, err error) {
	bed = &testbed{options: o}
	if bed.installation, err = postgres.FindInstallation(); err != nil {
		return nil, err
	}
	if bed.cluster, err = tempcluster.CreateCluster(o.cluster); err != nil {
		return nil, err
	}
	bed.directory = filepath.Dir(bed.cluster.DataDirectory)
	return bed, nil
}

func (b *testbed) destroyClusters() error {
	for _, proxy := range b.proxies {
		_ = proxy.Process.Kill() // It may have exited.
		_ = proxy.Wait()         // The status is the signal.
	}
	return b.cluster.Destroy()
}

func (b *testbed) startClusters(ctx context.Context) error {
	if err := b.cluster.Start(ctx); err != nil {
		return err
	}
	status, err := b.cluster.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	if b.login, err = pgconn.ParseConfig(status.Routers[0].DSN); err != nil {
		return err
	}
	router := endpoint{name: routerName, host: b.login.Host, port: b.login.Port, sslMode: "disable", pid: status.Routers[0].PID}
	if err := b.seedRows(ctx, router, status); err != nil {
		return err
	}
	if len(status.Shards) == 1 {
		primary, err := pgconn.ParseConfig(status.Shards[0].GetPrimary().DSN)
		if err != nil {
			return err
		}
		b.endpoints = append(b.endpoints, endpoint{name: postgresName, host: primary.Host, port: primary.Port, sslMode: "require"})
		if err := b.startPgBouncer(ctx, primary); err != nil {
			return err
		}
	}
	b.endpoints = append(b.endpoints, router)
	if err := b.startSingleCoreRouter(ctx); err != nil {
		return err
	}
	if b.isInMove {
		_, err = b.cluster.RunCommand(ctx, "reshard", "start", "--shards", "4", "--key", "tenant_id,account_id",
			"--assume-unique", "all", "--wait")
	}
	return err
}

func (b *testbed) seedRows(ctx context.Context, router endpoint, status *tempcluster.ClusterStatus) error {
	if _, err := b.runPgbench(ctx, router, seedScript, "-M", "prepared", "-D", "index=0",
		"-c", strconv.Itoa(seedClientCount), "-t", strconv.Itoa(rowCount/seedClientCount)); err != nil {
		return err
	}
	for _, shard := range status.Shards {
		conn, err := pgconn.Connect(ctx, shard.GetPrimary().DSN)
		if err != nil {
			return err
		}
		if err := errors.Join(conn.Exec(ctx, "VACUUM ANALYZE public.items").Close(), conn.Close(ctx)); err != nil {
			return err
		}
		b.postmasterPIDs = append(b.postmasterPIDs, shard.GetPrimary().PID)
	}
	return nil
}

func (b *testbed) startPgBouncer(ctx context.Context, primary *pgconn.Config) error {
	port, err := findFreePort(ctx)
	if err != nil {
		return err
	}
	configurationPath, usersPath := filepath.Join(b.directory, "pgbouncer.ini"), filepath.Join(b.directory, "users.txt")
	if err := errors.Join(
		os.WriteFile(usersPath, fmt.Appendf(nil, "%q %q\n", b.login.User, b.login.Password), 0o600),
		os.WriteFile(configurationPath, fmt.Appendf(nil, pgBouncerConfiguration, primary.Host, primary.Port, port, usersPath),
			0o600)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, b.pgBouncerPath, "--quiet", configurationPath)
	if os.Geteuid() == 0 { // It refuses to run as root, and reads its files before it changes the user.
		command.Args = append(command.Args, "--user", "nobody")
	}
	return b.startProxy(ctx, pgBouncerName, port, command)
}

// startSingleCoreRouter starts a router that, like PgBouncer, runs on one thread at a time.
func (b *testbed) startSingleCoreRouter(ctx context.Context) error {
	port, err := findFreePort(ctx)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, b.options.cluster.Binary, "router", "--log-level", "error",
		"--config", filepath.Join(b.cluster.DataDirectory, "cluster.yaml"), "--listen", fmt.Sprint(proxyHost, ":", port))
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	return b.startProxy(ctx, singleCoreRouterName, port, command)
}

func findFreePort(ctx context.Context) (uint16, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", proxyHost+":0")
	if err != nil {
		return 0, err
	}
	return listener.Addr().(*net.TCPAddr).AddrPort().Port(), listener.Close()
}

// startProxy adds the endpoint of command, and returns once it listens on port.
func (b *testbed) startProxy(ctx context.Context, name string, port uint16, command *exec.Cmd) error {
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	b.proxies = append(b.proxies, command)
	b.endpoints = append(b.endpoints, endpoint{name: name, host: proxyHost, port: port, sslMode: "disable", pid: command.Process.Pid})
	ctx, cancel := context.WithTimeout(ctx, proxyStartTimeout)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(proxyHost, ":", port))
		if err == nil {
			return conn.Close()
		}
		if timeutil.Sleep(ctx, 10*time.Millisecond) != nil {
			return fmt.Errorf("connect to %s: %w", name, err)
		}
	}
}
