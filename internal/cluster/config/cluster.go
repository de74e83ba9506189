package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

// The default ports. They are below the ephemeral range of every operating system.
const (
	DefaultRouterPort        = 6432
	DefaultAPIPort           = 7400
	DefaultEtcdClientPort    = 7401
	DefaultEtcdPeerPort      = 7402
	DefaultAgentPort         = 7403
	DefaultFirstPostgresPort = 7500
)

const defaultWALSegmentMegabytes, maxWALSegmentMegabytes = 16, 1024

// defaultFailbackDelay keeps the primaries away from a host that fails repeatedly, and lets its caches fill by replay.
const defaultFailbackDelay = 5 * time.Minute

var (
	nodeNamePattern    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	addressPattern     = regexp.MustCompile(`^[A-Za-z0-9:][A-Za-z0-9.:_-]*$`)
	settingNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*$`)
)

// managedSettings are those that agents set for each instance, or that replication and failover depend on.
var managedSettings = []string{
	"listen_addresses", "port", "ssl", "ssl_ca_file", "cluster_name", "data_directory", "wal_level", "hot_standby", "restart_after_crash",
	"synchronous_commit", "synchronous_standby_names", "primary_conninfo", "primary_slot_name", "wal_retrieve_retry_interval",
	// Every instance starts as a standby, which must get WAL only from its primary, replay all of it, and wait for an election.
	"restore_command", "recovery_min_apply_delay", "promote_trigger_file", "recovery_target", "recovery_target_lsn", "recovery_target_name",
	"recovery_target_time", "recovery_target_timeline", "recovery_target_xid",
}

// Cluster is the configuration file. Every machine of a cluster has the same one.
type Cluster struct {
	// CredentialsFile and DataDirectory are relative to the configuration file, until LoadCluster resolves them.
	CredentialsFile string `yaml:"credentials_file"`
	// DataDirectory has one subdirectory for each controller or host that runs on the machine.
	DataDirectory string       `yaml:"data_directory"`
	Controllers   []Controller `yaml:"controllers"`
	Hosts         []Host       `yaml:"hosts"`
	Routers       []Router     `yaml:"routers,omitempty"`
	Postgres      Postgres     `yaml:"postgres,omitempty"`
	// FailbackDelaySeconds is nil for defaultFailbackDelay, and 0 for no failbacks.
	FailbackDelaySeconds *uint32 `yaml:"failback_delay_seconds,omitempty"`
	// IsSingleMachine means that all nodes share one machine. The agents then divide its
	// memory and disk among themselves, and routers and controllers raise their CPU priority.
	IsSingleMachine bool `yaml:"single_machine,omitempty"`
	// MonitoringAddresses has, by node name, the host:port of its metrics and health checks.
	MonitoringAddresses map[string]string `yaml:"monitoring_addresses,omitempty"`
}

// Controller is one controller process.
type Controller struct {
	Name           string `yaml:"name"`
	Address        string `yaml:"address"`
	APIPort        int    `yaml:"api_port,omitempty"`
	EtcdClientPort int    `yaml:"etcd_client_port,omitempty"`
	EtcdPeerPort   int    `yaml:"etcd_peer_port,omitempty"`
}

// Host is one agent process and its PostgreSQL instances.
type Host struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`
	// Domain is the failure domain. It defaults to Name.
	Domain            string `yaml:"domain,omitempty"`
	AgentPort         int    `yaml:"agent_port,omitempty"`
	FirstPostgresPort int    `yaml:"first_postgres_port,omitempty"`
}

// Router is one router process. A router that is started with --listen needs no entry.
type Router struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`
	Port    int    `yaml:"port,omitempty"`
}

// Postgres configures the instances that agents run.
type Postgres struct {
	// BinDirectory has the PostgreSQL programs. If empty, they are searched for.
	BinDirectory string `yaml:"bin_directory,omitempty"`
	// WALSegmentMegabytes applies to the shards that are created later. Smaller segments mean more file creations under load,
	// but a shorter failover: a standby receives the current segment twice before it acknowledges a new primary's first commit.
	WALSegmentMegabytes int `yaml:"wal_segment_megabytes,omitempty"`
	// Settings override the defaults in postgresql.conf.
	Settings map[string]string `yaml:"settings,omitempty"`
	// DirectLogins has the clients, besides the administrator and monitoring, that may log in to a managed shard without a router.
	DirectLogins []auth.DirectLogin `yaml:"direct_logins,omitempty"`
}

// LoadCluster reads and validates a configuration file, and applies the defaults.
func LoadCluster(path string) (*Cluster, error) {
	cluster := &Cluster{}
	if err := ReadYAML(path, cluster); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	cluster.applyDefaults(directory)
	if err := cluster.validateConfig(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

// GetFailbackDelay returns how long all replicas of a shard must be ready before its primary returns to the host that it left
// in a failover, or 0 if none returns.
func (c *Cluster) GetFailbackDelay() time.Duration {
	if c.FailbackDelaySeconds == nil {
		return defaultFailbackDelay
	}
	return time.Duration(*c.FailbackDelaySeconds) * time.Second
}

func (c *Cluster) applyDefaults(directory string) {
	c.CredentialsFile = cmp.Or(c.CredentialsFile, "credentials.yaml")
	c.DataDirectory = cmp.Or(c.DataDirectory, "/var/lib/pgrekey")
	c.Postgres.WALSegmentMegabytes = cmp.Or(c.Postgres.WALSegmentMegabytes, defaultWALSegmentMegabytes)
	for _, path := range []*string{&c.CredentialsFile, &c.DataDirectory, &c.Postgres.BinDirectory} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	for index := range c.Controllers {
		controller := &c.Controllers[index]
		controller.APIPort = cmp.Or(controller.APIPort, DefaultAPIPort)
		controller.EtcdClientPort = cmp.Or(controller.EtcdClientPort, DefaultEtcdClientPort)
		controller.EtcdPeerPort = cmp.Or(controller.EtcdPeerPort, DefaultEtcdPeerPort)
	}
	for index := range c.Routers {
		c.Routers[index].Port = cmp.Or(c.Routers[index].Port, DefaultRouterPort)
	}
	for index := range c.Hosts {
		host := &c.Hosts[index]
		host.Domain = cmp.Or(host.Domain, host.Name)
		host.AgentPort = cmp.Or(host.AgentPort, DefaultAgentPort)
		host.FirstPostgresPort = cmp.Or(host.FirstPostgresPort, DefaultFirstPostgresPort)
	}
}

func (c *Cluster) validateConfig() error {
	if len(c.Controllers)%2 == 0 {
		return fmt.Errorf("controllers has %d entries; list an odd number, usually 3", len(c.Controllers))
	}
	if len(c.Hosts) == 0 {
		return errors.New("hosts is empty; list at least one host for each replica of a shard")
	}
	validator := nodeValidator{names: map[string]bool{}, endpointUsers: map[string]string{}}
	var errs []error
	for _, node := range c.Controllers {
		errs = append(errs, validator.validateNode(node.Name, node.Address, node.APIPort, node.EtcdClientPort, node.EtcdPeerPort))
	}
	for _, node := range c.Hosts {
		errs = append(errs, validator.validateNode(node.Name, node.Address, node.AgentPort, node.FirstPostgresPort))
	}
	for _, node := range c.Routers {
		errs = append(errs, validator.validateNode(node.Name, node.Address, node.Port))
	}
	for name, address := range c.MonitoringAddresses {
		if !validator.names[name] || !hasPort(address) {
			errs = append(errs, fmt.Errorf("monitoring_addresses has %q: %q; use the name of a controller, host or router, and host:port",
				name, address))
		}
	}
	if size := c.Postgres.WALSegmentMegabytes; size < 1 || size > maxWALSegmentMegabytes || size&(size-1) != 0 {
		errs = append(errs, fmt.Errorf("postgres.wal_segment_megabytes is %d; use a power of 2 up to %d", size, maxWALSegmentMegabytes))
	}
	for _, login := range c.Postgres.DirectLogins {
		errs = append(errs, login.Validate())
	}
	for name := range c.Postgres.Settings {
		switch {
		case !settingNamePattern.MatchString(name):
			errs = append(errs, fmt.Errorf("%q is not the name of a PostgreSQL setting", name))
		case slices.Contains(managedSettings, strings.ToLower(name)):
			errs = append(errs, fmt.Errorf("the PostgreSQL setting %s is managed by pgrekey; remove it", name))
		case strings.EqualFold(name, "archive_library") && c.Postgres.Settings[name] != "":
			errs = append(errs, errors.New("the PostgreSQL setting archive_library is refused, because a failover could leave a gap "+
				"in its archive; set archive_command instead"))
		}
	}
	return errors.Join(errs...)
}

// nodeValidator remembers the names and endpoints of the nodes that it has seen.
type nodeValidator struct {
	names         map[string]bool
	endpointUsers map[string]string
}

func (v nodeValidator) validateNode(name, address string, ports ...int) error {
	switch {
	case !nodeNamePattern.MatchString(name):
		return fmt.Errorf("name %q is invalid; use 1 to 63 letters, digits, '.', '_' or '-'", name)
	case v.names[name]:
		return fmt.Errorf("name %q is used twice; give each controller, host and router its own name", name)
	case !addressPattern.MatchString(address) || (net.ParseIP(address) == nil && hasPort(address)):
		return fmt.Errorf("address %q of %s is invalid; use an IP address or a DNS name, without a port", address, name)
	}
	v.names[name] = true
	for _, port := range ports {
		endpoint := formatEndpoint(address, port)
		if port < 1 || port > 65535 {
			return fmt.Errorf("port %d of %s is outside 1 to 65535", port, name)
		}
		if user := v.endpointUsers[endpoint]; user != "" {
			return fmt.Errorf("%s and %s both listen on %s; change one of the ports", user, name, endpoint)
		}
		v.endpointUsers[endpoint] = name
	}
	return nil
}

func hasPort(address string) bool {
	_, _, err := net.SplitHostPort(address)
	return err == nil
}

func formatEndpoint(address string, port int) string {
	return net.JoinHostPort(address, strconv.Itoa(port))
}

// FormatAddress returns the host:port that applications connect to.
func (r Router) FormatAddress() string { return formatEndpoint(r.Address, r.Port) }

// FormatAPIAddress returns the host:port of the admin API.
func (c Controller) FormatAPIAddress() string { return formatEndpoint(c.Address, c.APIPort) }

// FormatEtcdClientAddress returns the host:port at which the etcd member serves clients.
func (c Controller) FormatEtcdClientAddress() string {
	return formatEndpoint(c.Address, c.EtcdClientPort)
}

// FormatEtcdPeerAddress returns the host:port at which the etcd member serves the other members.
func (c Controller) FormatEtcdPeerAddress() string { return formatEndpoint(c.Address, c.EtcdPeerPort) }
