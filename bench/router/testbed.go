package main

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

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	routerName       = "router"
	pgBouncerTimeout = 10 * time.Second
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
	cluster        *harness.Cluster
	installation   *postgres.Installation
	directory      string
	login          *pgconn.Config
	endpoints      []endpoint
	postmasterPIDs []int
	pgBouncer      *exec.Cmd
}

// createTestbed creates the directories. The caller must call destroy.
func createTestbed(o options) (bed *testbed, err error) {
	bed = &testbed{options: o}
	if bed.installation, err = postgres.FindInstallation(); err != nil {
		return nil, err
	}
	if bed.cluster, err = harness.CreateCluster(o.cluster); err != nil {
		return nil, err
	}
	bed.directory = filepath.Dir(bed.cluster.DataDirectory)
	return bed, nil
}

func (b *testbed) destroy() error {
	if b.pgBouncer != nil {
		_ = b.pgBouncer.Process.Kill() // It may have exited.
		_ = b.pgBouncer.Wait()         // The status is the signal.
	}
	return b.cluster.Destroy()
}

func (b *testbed) start(ctx context.Context) error {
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
		b.endpoints = append(b.endpoints, endpoint{name: "postgres", host: primary.Host, port: primary.Port, sslMode: "require"})
		if err := b.startPgBouncer(ctx, primary); err != nil {
			return err
		}
	}
	b.endpoints = append(b.endpoints, router)
	if b.isInMove {
		_, err = b.cluster.RunCommand(ctx, "reshard", "start", "--shards", "4", "--key", "tenant_id,account_id", "--assume-unique", "all", "--wait")
	}
	return err
}

func (b *testbed) seedRows(ctx context.Context, router endpoint, status *harness.ClusterStatus) error {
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
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	configurationPath, usersPath := filepath.Join(b.directory, "pgbouncer.ini"), filepath.Join(b.directory, "users.txt")
	if err := errors.Join(listener.Close(),
		os.WriteFile(usersPath, fmt.Appendf(nil, "%q %q\n", b.login.User, b.login.Password), 0o600),
		os.WriteFile(configurationPath, fmt.Appendf(nil, pgBouncerConfiguration, primary.Host, primary.Port, address.Port(), usersPath), 0o600)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "pgbouncer", "--quiet", configurationPath)
	if os.Geteuid() == 0 { // It refuses to run as root, and reads its files before it changes the user.
		command.Args = append(command.Args, "--user", "nobody")
	}
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return fmt.Errorf("%w; install the package pgbouncer, and add its directory to PATH", err)
	}
	b.pgBouncer = command
	b.endpoints = append(b.endpoints, endpoint{name: "pgbouncer", host: "127.0.0.1", port: address.Port(), sslMode: "disable", pid: command.Process.Pid})
	ctx, cancel := context.WithTimeout(ctx, pgBouncerTimeout)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address.String())
		if err == nil {
			return conn.Close()
		}
		if timeutil.Sleep(ctx, 10*time.Millisecond) != nil {
			return fmt.Errorf("connect to PgBouncer: %w", err)
		}
	}
}
