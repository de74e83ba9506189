package localcluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	controllerCount = 3
	minHostCount    = 3
	maxHostCount    = 12 // The controllers and hosts of a cluster share 15 loopback addresses.
	maxRouterCount  = 64
	routerAddress   = "127.0.0.1"
	// Free router ports are drawn from below the ephemeral range, so that they are still free after a restart.
	minRouterPort, routerPortCount = 10000, 22000
	// firstMonitoringPort leaves room for maxRouterCount routers below config.DefaultFirstPostgresPort.
	firstMonitoringPort = 7404
	portAttemptCount    = 100
)

// Options are the flags of `cluster up`.
type Options struct {
	DataDirectory string
	bootstrap.Request
	// Attach is nil, or replaces the creation of shards. It is also called for an existing cluster.
	Attach      func(context.Context, *bootstrap.Session) error
	RouterCount int
	// HostCount is 0 for the larger of minHostCount and ReplicaCount.
	HostCount int
	// FirstRouterPort is the first of RouterCount consecutive ports. With 0, free ports are chosen.
	FirstRouterPort  int
	PostgresSettings map[string]string
	// IsFlagSet reports whether the user passed a flag. Only those must agree with an existing cluster.
	IsFlagSet func(name string) bool
	// Executable is the pgrekey program.
	Executable string
}

func (o *Options) validateOptions() error {
	if o.RouterCount < 1 || o.RouterCount > maxRouterCount {
		return fmt.Errorf("--routers is %d; use 1 to %d", o.RouterCount, maxRouterCount)
	}
	if o.FirstRouterPort < 0 || o.FirstRouterPort+o.RouterCount > 65536 {
		return fmt.Errorf("--port is %d; the ports of all routers must be within 1 to 65535", o.FirstRouterPort)
	}
	if o.HostCount < 0 || o.HostCount > maxHostCount {
		return fmt.Errorf("--host-count is %d; use 1 to %d", o.HostCount, maxHostCount)
	}
	if o.Attach != nil {
		return nil
	}
	return o.Validate()
}

func (o *Options) buildManifest() *manifest {
	return &manifest{
		FormatVersion: FormatVersion, ShardCount: o.ShardCount, ReplicaCount: o.ReplicaCount, KeyColumns: o.KeyColumns,
		SchemaSHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(o.Schema.SQL))), ReferenceTables: slices.Sorted(slices.Values(o.ReferenceTables)),
	}
}

// checkCompatibility compares the flags with an existing cluster, except for those that a move changes.
func (o *Options) checkCompatibility(stored *manifest, cluster *config.Cluster) error {
	requested := o.buildManifest()
	firstRouterPort := 0
	if len(cluster.Routers) > 0 {
		firstRouterPort = cluster.Routers[0].Port
	}
	var errs []error
	check := func(flag string, isEqual bool, storedValue any) {
		if o.IsFlagSet(flag) && !isEqual {
			errs = append(errs, fmt.Errorf("--%s conflicts with the cluster in %s, which has %v; omit the flag, or use another --data-dir",
				flag, o.DataDirectory, storedValue))
		}
	}
	check("replicas", requested.ReplicaCount == stored.ReplicaCount, stored.ReplicaCount)
	check("routers", o.RouterCount == len(cluster.Routers), len(cluster.Routers))
	check("host-count", o.HostCount == len(cluster.Hosts), len(cluster.Hosts))
	check("port", o.FirstRouterPort == 0 || o.FirstRouterPort == firstRouterPort, firstRouterPort)
	check("schema", requested.SchemaSHA256 == stored.SchemaSHA256, "another schema")
	check("reference-table", slices.Equal(requested.ReferenceTables, stored.ReferenceTables), stored.ReferenceTables)
	check("postgres-setting", maps.Equal(o.PostgresSettings, cluster.Postgres.Settings), cluster.Postgres.Settings)
	return errors.Join(errs...)
}

// isLayoutCompatible reports whether --shards and --key, where set, describe the given layout.
func (o *Options) isLayoutCompatible(shardCount int, keyColumns []string) bool {
	return (!o.IsFlagSet("shards") || o.ShardCount == shardCount) && (!o.IsFlagSet("key") || slices.Equal(o.KeyColumns, keyColumns))
}

// checkUnused fails if a new cluster would overwrite a file that is not pgrekey's.
func (d dataDirectory) checkUnused() error {
	for _, name := range entryNames {
		if fileutil.IsPresent(d.getPath(name)) {
			return fmt.Errorf("%s already exists, but the directory contains no cluster; use an empty --data-dir", d.getPath(name))
		}
	}
	return nil
}

// writeConfiguration creates the files of a new cluster.
func (d dataDirectory) writeConfiguration(options *Options) error {
	installation, err := postgres.FindInstallation()
	if err != nil {
		return err
	}
	credentials, err := auth.GenerateCredentials()
	if err != nil {
		return err
	}
	cluster := &config.Cluster{
		CredentialsFile: credentialsFileName, DataDirectory: nodesDirectoryName,
		Postgres: config.Postgres{BinDirectory: installation.BinDirectory, Settings: options.PostgresSettings},
	}
	if options.Attach == nil { // Its roles come from the schema file, so no earlier server has restricted them.
		cluster.Postgres.DirectLogins = []auth.DirectLogin{{Role: auth.AllRoles, Network: "127.0.0.0/8"}}
	}
	// Each cluster has its own loopback addresses, so that any number of clusters can use the default ports.
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	offset := rand.IntN(15) * 16
	for index := range controllerCount {
		cluster.Controllers = append(cluster.Controllers, config.Controller{
			Name: fmt.Sprint("controller", index), Address: fmt.Sprint(network, offset+1+index),
		})
	}
	for index := range cmp.Or(options.HostCount, max(minHostCount, options.ReplicaCount)) {
		cluster.Hosts = append(cluster.Hosts, config.Host{
			Name: fmt.Sprint("host", index), Address: fmt.Sprint(network, offset+1+controllerCount+index),
		})
	}
	if cluster.Routers, err = chooseRouters(options.RouterCount, options.FirstRouterPort); err != nil {
		return err
	}
	cluster.MonitoringAddresses = chooseMonitoringAddresses(cluster)
	if err := config.WriteYAML(d.getPath(manifestFileName), options.buildManifest()); err != nil {
		return err
	}
	return errors.Join(
		os.Mkdir(d.getPath(nodesDirectoryName), 0o755), //nolint:gosec // The OS user of PostgreSQL must be able to enter it.
		config.SaveCredentials(d.getPath(credentialsFileName), credentials), config.WriteYAML(d.getPath(config.ClusterFileName), cluster))
}

// chooseMonitoringAddresses puts the routers on the address of a controller, because all clusters share routerAddress.
func chooseMonitoringAddresses(cluster *config.Cluster) map[string]string {
	addresses := map[string]string{}
	for _, controller := range cluster.Controllers {
		addresses[controller.Name] = fmt.Sprint(controller.Address, ":", firstMonitoringPort)
	}
	for _, host := range cluster.Hosts {
		addresses[host.Name] = fmt.Sprint(host.Address, ":", firstMonitoringPort)
	}
	for index, router := range cluster.Routers {
		addresses[router.Name] = fmt.Sprint(cluster.Controllers[0].Address, ":", firstMonitoringPort+1+index)
	}
	return addresses
}

func chooseRouters(routerCount, firstPort int) (routers []config.Router, err error) {
	for range portAttemptCount {
		port := firstPort
		if firstPort == 0 {
			port = minRouterPort + rand.IntN(routerPortCount)
		}
		routers = nil
		for index := range routerCount {
			routers = append(routers, config.Router{Name: fmt.Sprint("router", index), Address: routerAddress, Port: port + index})
		}
		if err = checkRouterPorts(routers); firstPort != 0 {
			break
		}
		// The routers listen only seconds later, and another new cluster must not choose their ports meanwhile.
		for _, router := range routers {
			err = errors.Join(err, process.ReserveName(router.FormatAddress()))
		}
		if err == nil {
			break
		}
	}
	return routers, err
}

func checkRouterPorts(routers []config.Router) error {
	for _, router := range routers {
		listener, err := net.Listen("tcp", router.FormatAddress())
		if err != nil {
			return fmt.Errorf("%w; pass another --port", err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
