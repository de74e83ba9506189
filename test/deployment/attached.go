package deployment

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/faults"
)

// roleSQL has every grant of docs/attach.md. Its argument is the password of the role mover, which is no superuser.
const roleSQL = `SET log_min_error_statement = panic;
CREATE ROLE owner;
ALTER DATABASE ` + worker.Database + ` OWNER TO owner;
CREATE ROLE mover LOGIN REPLICATION PASSWORD %s;
GRANT owner, pg_read_all_stats, pg_signal_backend, pg_read_server_files TO mover;
GRANT SET ON PARAMETER session_replication_role TO mover;
GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
    pg_replication_origin_session_setup, pg_show_all_file_settings, pg_read_file(text, bigint, bigint, boolean),
    pg_stat_file(text, boolean), pg_read_binary_file(text, bigint, bigint, boolean), pg_wal_replay_pause, pg_wal_replay_resume TO mover`

// completionSQL follows the schema. Its arguments are the application's role, the shard count and the number of the shard.
const completionSQL = `
GRANT ALL ON ALL TABLES IN SCHEMA public TO %[1]s;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO %[1]s;
ALTER SEQUENCE invoices_id_seq INCREMENT %[2]d START %[3]d RESTART;
ALTER SEQUENCE invoice_lines_id_seq INCREMENT %[2]d START %[3]d RESTART`

// The first port of each layout, above config.Host.FirstPostgresPort.
const oldPortOffset, newPortOffset = 1000, 2000

// AttachedServers is plain PostgreSQL servers for both layouts, which the workers of the hosts run and pgrekey attaches.
// Its methods may be called only within UseCluster.
type AttachedServers struct {
	// OldHosts and NewHosts are as shardmap.Layout.Hosts.
	OldHosts, NewHosts []string
	TargetShardCount   int
	// FilePath receives the value of `cluster attach --file`, and from StartTargets that of `reshard start --targets`.
	FilePath string

	cluster      *Cluster
	replicaCount int
}

// serverLayout has the servers of one layout.
type serverLayout struct {
	// addresses has the host:port of the servers of each shard, the primary first.
	addresses [][]string
	// requests is indexed by the address of a worker.
	requests map[string][]worker.ServerRequest
}

// planLayout places the servers as those of a managed layout.
func (a *AttachedServers) planLayout(hosts []string, shardCount, portOffset int) (*serverLayout, error) {
	state := &shardmap.State{Hosts: map[string]*shardmap.Host{}, Settings: &shardmap.Settings{ReplicaCount: a.replicaCount}}
	for _, host := range a.cluster.Node.Hosts {
		state.Hosts[host.Name] = &shardmap.Host{
			Name: host.Name, Address: host.Address, Domain: host.Domain, FirstPostgresPort: host.FirstPostgresPort + portOffset,
		}
	}
	groups, err := state.PlanGroups(&shardmap.Layout{Shards: make([]string, shardCount), Hosts: hosts})
	layout := &serverLayout{requests: map[string][]worker.ServerRequest{}}
	for _, group := range groups {
		addresses := make([]string, len(group.Replicas))
		for index, replica := range group.Replicas {
			port, workerAddress := strconv.Itoa(replica.Port), a.cluster.machines.seedAddresses[replica.Host]
			addresses[index] = net.JoinHostPort(state.Hosts[replica.Host].Address, port)
			layout.requests[workerAddress] = append(layout.requests[workerAddress],
				worker.ServerRequest{Directory: filepath.Join(replica.Host, "attached", port), Addresses: addresses, Index: index})
		}
		layout.addresses = append(layout.addresses, addresses)
	}
	return layout, err
}

// startLayout starts empty shards, describes them in FilePath, and returns the superuser DSNs of their primaries.
func (a *AttachedServers) startLayout(ctx context.Context, hosts []string, shardCount, portOffset int) (dsns []string, err error) {
	layout, err := a.planLayout(hosts, shardCount, portOffset)
	for _, isPrimary := range []bool{true, false} {
		if err == nil {
			_, err = callWorkers(ctx, a.cluster.machines, worker.StartServers, layout.selectRequests(isPrimary))
		}
	}
	if err != nil {
		return nil, err
	}
	credentials := a.cluster.Node.Credentials
	servers := attach.Servers{
		Roles:                     []attach.Role{{Name: credentials.ApplicationUser, Password: credentials.ApplicationPassword}},
		AllowAsynchronousFailover: a.replicaCount == 1,
	}
	for _, addresses := range layout.addresses {
		dsns = append(dsns, formatDSN(credentials.AdministratorUser, credentials.AdministratorPassword, addresses[:1]))
		servers.Shards = append(servers.Shards, formatDSN("mover", credentials.AdministratorPassword, addresses))
	}
	if err := config.WriteYAML(a.FilePath, servers); err != nil {
		return nil, err
	}
	return dsns, experiment.QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		_, err := conn.Exec(ctx, fmt.Sprintf(roleSQL, sqltext.QuoteLiteral(credentials.AdministratorPassword)))
		return err
	})
}

func (l *serverLayout) selectRequests(isPrimary bool) map[string][]worker.ServerRequest {
	selected := map[string][]worker.ServerRequest{}
	for address, requests := range l.requests {
		for _, request := range requests {
			request.MachineServerCount = len(requests)
			if isPrimary == (request.Index == 0) {
				selected[address] = append(selected[address], request)
			}
		}
	}
	return selected
}

func formatDSN(user, password string, addresses []string) string {
	return fmt.Sprintf("postgres://%s@%s/%s?sslmode=require", url.UserPassword(user, password), strings.Join(addresses, ","), worker.Database)
}

// attachSources creates the old shards with empty tables, and attaches them.
func (a *AttachedServers) attachSources(ctx context.Context, shardCount int) error {
	dsns, err := a.startLayout(ctx, a.OldHosts, shardCount, oldPortOffset)
	if err != nil {
		return err
	}
	role := sqltext.QuoteIdentifier(a.cluster.Node.Credentials.ApplicationUser)
	err = experiment.QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, index int) error {
		_, err := conn.Exec(ctx, "SET ROLE owner; SET search_path = public;"+example.Schema+faults.ProbeSchema+
			fmt.Sprintf(completionSQL, role, shardCount, index+1))
		return err
	})
	if err != nil {
		return err
	}
	arguments := []string{"--file", a.FilePath, "--key", workload.OldKey, "--function", string(keyspace.FunctionPartitionHash)}
	for _, table := range example.ReferenceTables {
		arguments = append(arguments, "--reference-table", table)
	}
	_, err = a.cluster.Testbed.RunCommand(ctx, slices.Insert(arguments, 0, "cluster", "attach", "--replicas", strconv.Itoa(a.replicaCount))...)
	return err
}

// StartTargets starts the empty new shards, and returns the superuser DSNs of their primaries.
func (a *AttachedServers) StartTargets(ctx context.Context) ([]string, error) {
	return a.startLayout(ctx, a.NewHosts, a.TargetShardCount, newPortOffset)
}

// DeleteTargets stops and deletes the new shards that exist.
func (a *AttachedServers) DeleteTargets(ctx context.Context) error {
	if a.cluster.View.GetState().Map.Current.ID != 1 {
		return errors.New("a move has retired the first layout, so the new shards have the only copy; deploy the cluster again")
	}
	layout, err := a.planLayout(a.NewHosts, a.TargetShardCount, newPortOffset)
	if err == nil {
		_, err = callWorkers(ctx, a.cluster.machines, worker.DeleteServers, layout.requests)
	}
	return err
}
