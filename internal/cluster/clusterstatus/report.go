// Package clusterstatus collects the status of a cluster from its controllers and agents.
package clusterstatus

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ControllerReportPath is the admin API path of a controller's NodeReport.
const ControllerReportPath = "/v1/node"

const (
	agentServiceName = "pgrekey.Agent"
	agentMethodName  = "GetReport"
)

// NodeReport is what one controller or agent knows.
type NodeReport struct {
	Name     string   `json:"name"`
	PID      int      `json:"pid"`
	Topology Topology `json:"topology"`

	// IsLeader, Controllers and Routers are set by a controller.
	IsLeader    bool                `json:"is_leader,omitempty"`
	Controllers []config.Controller `json:"controllers,omitempty"`
	Routers     []config.Router     `json:"routers,omitempty"`

	// Replicas is set by an agent, by shard.
	Replicas map[string]ReplicaReport `json:"replicas,omitempty"`
}

// ReplicaReport is an agent's knowledge of one of its instances.
type ReplicaReport struct {
	// PID is that of the postmaster, or 0.
	PID int `json:"pid"`
	// IsReady is true for a running primary, and for a standby that streams from it and has caught up.
	IsReady       bool   `json:"is_ready"`
	DataDirectory string `json:"data_directory"`
	// Error is the reason that the agent's last attempt to manage the instance failed, or empty.
	Error string `json:"error,omitempty"`
	// IsWaitingForPeer is true if Error is a failed connection, which ends when another replica is back.
	IsWaitingForPeer bool `json:"is_waiting_for_peer,omitempty"`
	// HasUnarchivedWAL is true if the replica has segments that its host has yet to archive.
	HasUnarchivedWAL bool `json:"has_unarchived_wal,omitempty"`
}

// Topology is the part of a shardmap.State that a status shows.
type Topology struct {
	// Epoch is 0 until the cluster has been initialized.
	Epoch           int64                      `json:"epoch"`
	Database        string                     `json:"database"`
	KeyColumns      []string                   `json:"key_columns"`
	CurrentLayoutID int                        `json:"current_layout_id"`
	TargetLayoutID  int                        `json:"target_layout_id"`
	Groups          map[string]*shardmap.Group `json:"groups"`
	Hosts           map[string]*shardmap.Host  `json:"hosts"`
	// InheritedShards has the shards of the current layout that a partial move has kept from an earlier one.
	InheritedShards []string `json:"inherited_shards,omitempty"`
	// Roles is shardmap.Map.Roles.
	Roles []auth.Role `json:"roles,omitempty"`
}

// ExtractTopology returns the topology of state.
func ExtractTopology(state *shardmap.State) Topology {
	topology := Topology{Groups: state.Groups, Hosts: state.Hosts}
	if state.Settings != nil {
		topology.Database = state.Settings.Database
	}
	if shardMap := state.Map; shardMap != nil {
		topology.Epoch, topology.KeyColumns, topology.CurrentLayoutID = shardMap.Epoch, shardMap.Current.KeyColumns, shardMap.Current.ID
		topology.Roles = shardMap.Roles
		for _, shard := range shardMap.Current.Shards {
			if group := state.Groups[shard]; group != nil && group.LayoutID != shardMap.Current.ID {
				topology.InheritedShards = append(topology.InheritedShards, shard)
			}
		}
		if shardMap.Move != nil {
			topology.TargetLayoutID = shardMap.Move.Target.ID
		}
	}
	return topology
}

// RegisterAgent serves buildReport's result. It is sent as JSON, like a controller's.
func RegisterAgent(server *grpc.Server, buildReport func() NodeReport) {
	registerReport(server, agentServiceName, buildReport)
}

func registerReport[Report any](server *grpc.Server, serviceName string, buildReport func() Report) {
	handler := func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
		encoded, err := json.Marshal(buildReport())
		return wrapperspb.Bytes(encoded), err
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName, Methods: []grpc.MethodDesc{{MethodName: agentMethodName, Handler: handler}},
	}, nil)
}

// FetchAgentReport returns the report of the agent at the other end of connection.
func FetchAgentReport(ctx context.Context, connection *grpc.ClientConn) (*NodeReport, error) {
	return fetchReport[NodeReport](ctx, connection, agentServiceName)
}

func fetchReport[Report any](ctx context.Context, connection *grpc.ClientConn, serviceName string) (*Report, error) {
	var encoded wrapperspb.BytesValue
	if err := connection.Invoke(ctx, "/"+serviceName+"/"+agentMethodName, &emptypb.Empty{}, &encoded); err != nil {
		return nil, err
	}
	report := new(Report)
	return report, json.Unmarshal(encoded.Value, report)
}
