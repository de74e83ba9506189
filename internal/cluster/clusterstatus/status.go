package clusterstatus

import (
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The values of Shard.Layout and Replica.Role.
const (
	LayoutCurrent = "current"
	LayoutTarget  = "target"
	LayoutRetired = "retired"
	RolePrimary   = "primary"
	RoleStandby   = "standby"
)

// Status is the output of `pgrekey cluster status --json`. A pid of 0 is unknown or not running.
type Status struct {
	Epoch      int64    `json:"epoch"`
	KeyColumns []string `json:"key_columns"`
	// SupervisorPID is set for a local cluster.
	SupervisorPID int          `json:"supervisor_pid,omitempty"`
	Routers       []Router     `json:"routers"`
	Controllers   []Controller `json:"controllers"`
	Agents        []Node       `json:"agents"`
	Shards        []Shard      `json:"shards"`
	// Health is nil unless the caller has got it from the leading controller.
	Health *health.Report `json:"health"`
}

// Router is one router. DSN logs in as the application.
type Router struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	DSN     string `json:"dsn"`
	PID     int    `json:"pid"`
}

// Node is one agent or controller.
type Node struct {
	Name        string `json:"name"`
	Address     string `json:"address"`
	PID         int    `json:"pid"`
	IsReachable bool   `json:"is_reachable"`
}

// Controller is one controller.
type Controller struct {
	Node
	IsLeader bool `json:"is_leader"`
}

// Shard is one replica group.
type Shard struct {
	Name   string `json:"name"`
	Layout string `json:"layout"`
	Term   int64  `json:"term"`
	// AgentHost is set for an attached shard, whose replicas have no host, pid or readiness. That agent runs its streams.
	AgentHost string `json:"agent_host,omitempty"`
	// IsElecting is true while the replica with RolePrimary is being replaced.
	IsElecting bool      `json:"is_electing"`
	Replicas   []Replica `json:"replicas"`
}

// Replica is one instance. DSN logs in as the administrator.
type Replica struct {
	Role    string `json:"role"`
	Host    string `json:"host"`
	Address string `json:"address"`
	DSN     string `json:"dsn"`
	ReplicaReport
}

// FormatRouterDSN returns the URL with which the application connects to the router at address. It uses the first of roles, if any.
func FormatRouterDSN(credentials *auth.Credentials, roles []auth.Role, address, database string) string {
	if len(roles) > 0 {
		return formatDSN(roles[0].Name, roles[0].Password, address, database, "")
	}
	return formatDSN(credentials.ApplicationUser, credentials.ApplicationPassword, address, database, "")
}

func formatDSN(user, password, address, database, query string) string {
	return (&url.URL{
		Scheme: "postgres", User: url.UserPassword(user, password), Host: address, Path: "/" + database, RawQuery: query,
	}).String()
}

func buildStatus(cluster *config.Cluster, credentials *auth.Credentials, reports []*NodeReport) *Status {
	topology := findNewestTopology(reports)
	findReport := func(name string) NodeReport {
		if index := slices.IndexFunc(reports, func(report *NodeReport) bool { return report.Name == name }); index >= 0 {
			return *reports[index]
		}
		return NodeReport{}
	}
	buildNode := func(name, address string) Node {
		pid := findReport(name).PID
		return Node{Name: name, Address: address, PID: pid, IsReachable: pid != 0}
	}
	status := &Status{Epoch: topology.Epoch, KeyColumns: topology.KeyColumns, Routers: []Router{}, Agents: []Node{}, Shards: []Shard{}}
	for _, router := range cluster.Routers {
		address := router.FormatAddress()
		status.Routers = append(status.Routers, Router{
			Name: router.Name, Address: address, DSN: FormatRouterDSN(credentials, topology.Roles, address, topology.Database),
		})
	}
	for _, controller := range cluster.Controllers {
		status.Controllers = append(status.Controllers,
			Controller{Node: buildNode(controller.Name, controller.FormatAPIAddress()), IsLeader: findReport(controller.Name).IsLeader})
	}
	for _, name := range slices.Sorted(maps.Keys(topology.Hosts)) {
		status.Agents = append(status.Agents, buildNode(name, topology.Hosts[name].FormatAgentAddress()))
	}
	for _, name := range slices.Sorted(maps.Keys(topology.Groups)) {
		shard := buildShard(topology, topology.Groups[name], credentials)
		for index := range topology.Groups[name].Replicas {
			shard.Replicas[index].ReplicaReport = findReport(shard.Replicas[index].Host).Replicas[name]
		}
		status.Shards = append(status.Shards, shard)
	}
	return status
}

func buildShard(topology Topology, group *shardmap.Group, credentials *auth.Credentials) Shard {
	shard := Shard{Name: group.Name, Layout: LayoutRetired, Term: group.Term, IsElecting: group.Election != nil}
	switch {
	case group.LayoutID == topology.CurrentLayoutID || topology.Epoch == 0 || slices.Contains(topology.InheritedShards, group.Name):
		shard.Layout = LayoutCurrent
	case group.LayoutID == topology.TargetLayoutID:
		shard.Layout = LayoutTarget
	}
	if attachment := group.Attachment; attachment != nil {
		shard.AgentHost = attachment.AgentHost
		for index, address := range attachment.Addresses {
			replica := Replica{Role: RoleStandby, Address: address}
			if index == group.PrimaryIndex {
				replica.Role = RolePrimary
			}
			// The certificates are not in a file that a URL could name.
			sslMode := strings.NewReplacer(auth.SSLModeVerifyCA, auth.SSLModeRequire, auth.SSLModeVerifyFull,
				auth.SSLModeRequire).Replace(attachment.Login.SSLMode)
			replica.DSN = formatDSN(attachment.Login.Name, attachment.Login.Password, address, topology.Database, "sslmode="+sslMode)
			shard.Replicas = append(shard.Replicas, replica)
		}
	}
	state := shardmap.State{Hosts: topology.Hosts}
	for index, member := range group.Replicas {
		replica := Replica{Role: RoleStandby, Host: member.Host, Address: state.FormatReplicaAddress(member)}
		if index == group.PrimaryIndex {
			replica.Role = RolePrimary
		}
		replica.DSN = formatDSN(credentials.AdministratorUser, credentials.AdministratorPassword, replica.Address,
			topology.Database, "sslmode=require")
		shard.Replicas = append(shard.Replicas, replica)
	}
	return shard
}
