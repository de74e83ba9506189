package attach

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	waiverRemedy = "or accept that a failover can lose acknowledged writes, with --allow-asynchronous-failover"

	// An applier needs minOriginCount replication origins, and uses up to maxOriginCount if the primary has them free.
	minOriginCount, maxOriginCount = 2, 10

	// fileAccessQuery has the privileges that pgrekey.find_postmaster_path needs.
	fileAccessQuery = `SELECT pg_has_role('pg_read_server_files', 'USAGE') AND has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE')
		AND has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'EXECUTE')`
)

// Inspector checks attached servers, and collects every problem. It changes nothing.
type Inspector struct {
	// StoredGroups has the groups that a repeated attachment replaces, by name. It is nil for any other inspection.
	StoredGroups map[string]*shardmap.Group

	connector *postgres.Connector
	database  string

	mutex    sync.Mutex
	problems []refusal.Problem
	warnings []string
	// lacksPreparedTransactions is true once a server has max_prepared_transactions = 0.
	lacksPreparedTransactions atomic.Bool
	// shardsByServer has the shard of each primary that was inspected.
	shardsByServer map[serverIdentity]string
}

// serverIdentity has the start time because shards that began as copies of one server share a system identifier.
type serverIdentity struct {
	systemID              string
	startTimeMicroseconds int64
}

// NewInspector returns an inspector for the servers of database.
func NewInspector(connector *postgres.Connector, database string) *Inspector {
	return &Inspector{connector: connector, database: database, shardsByServer: map[serverIdentity]string{}}
}

// GetWarnings returns what the operator should know although it refuses nothing.
func (i *Inspector) GetWarnings() []string { return slices.Sorted(slices.Values(i.warnings)) }

// GetRefusal returns a *refusal.Error with the problems found so far, or nil.
func (i *Inspector) GetRefusal() error {
	if len(i.problems) == 0 {
		return nil
	}
	slices.SortStableFunc(i.problems, func(a, b refusal.Problem) int { return slices.Compare([]byte(a.Reason), []byte(b.Reason)) })
	return &refusal.Error{Problems: i.problems}
}

// formatLocation returns the prefix of a message about shard. A restore inspects its DSNs as layout 0, before it knows their names.
func formatLocation(shard string) string {
	var index int
	if _, err := fmt.Sscanf(shard, "shard0_%d", &index); err == nil {
		return fmt.Sprintf("on the servers of DSN %d: ", index+1)
	}
	return "on " + shard + ": "
}

func (i *Inspector) addProblem(shard, reason, remedy string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.problems = append(i.problems, refusal.Problem{Reason: formatLocation(shard) + reason, Remedy: remedy})
}

func (i *Inspector) addProblems(shard string, problems []refusal.Problem) {
	for _, problem := range problems {
		i.addProblem(shard, problem.Reason, problem.Remedy)
	}
}

func (i *Inspector) addWarning(shard, format string, arguments ...any) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.warnings = append(i.warnings, formatLocation(shard)+fmt.Sprintf(format, arguments...))
}

// CreateGroups finds the primary of each of attachments, checks its failover, its privileges
// and the passwords of roles, and returns the groups of a layout with agents among those of state.
// names has those of the groups, unless they are numbered from 0.
func (i *Inspector) CreateGroups(ctx context.Context, state *shardmap.State, layoutID int, attachments []shardmap.Attachment,
	roles []auth.Role, names ...string,
) ([]*shardmap.Group, error) {
	if len(state.Hosts) == 0 {
		return nil, errors.New("the cluster has no agent; add a host to its configuration")
	}
	groups := make([]*shardmap.Group, len(attachments))
	var tasks sync.WaitGroup
	for index, attachment := range attachments {
		group := &shardmap.Group{Name: shardmap.FormatShardName(layoutID, index), LayoutID: layoutID, Term: 1, Attachment: &attachment}
		if names != nil {
			group.Name = names[index]
			group.LayoutID, _ = shardmap.ParseShardName(group.Name)
		}
		groups[index] = group
		tasks.Go(func() {
			if err := i.inspectGroup(ctx, group, roles); err != nil {
				i.addProblem(group.Name, err.Error(), "check the DSN, the password and pg_hba.conf, and that the shard has a primary")
			}
		})
	}
	tasks.Wait()
	assignAgents(state, groups)
	return groups, i.GetRefusal()
}

func (i *Inspector) inspectGroup(ctx context.Context, group *shardmap.Group, roles []auth.Role) error {
	primary, err := i.findPrimary(ctx, group)
	if err != nil {
		return err
	}
	attachment := group.Attachment
	attachment.SystemID, attachment.Timeline, attachment.SynchronousStandbyCount =
		primary.SystemID, primary.Timeline, primary.computeRequiredStandbyCount(attachment)
	attachment.WasStandby = primary.WasStandby
	address := attachment.Addresses[group.PrimaryIndex]
	conn, err := i.connector.WithLogin(&attachment.Login).Connect(ctx, address, i.database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, isEncrypted := conn.PgConn().Conn().(*tls.Conn); attachment.Login.SSLMode == auth.SSLModePrefer {
		if attachment.Login.SSLMode = auth.SSLModeRequire; !isEncrypted {
			attachment.Login.SSLMode = auth.SSLModeDisable
			i.addWarning(group.Name, "the server has no TLS, so its connections are not encrypted")
		}
	}
	missing, err := preflight.ListMissingPrivileges(ctx, conn)
	if i.addProblems(group.Name, missing); len(missing) == 0 {
		i.checkFailover(ctx, group, primary) // It needs the privilege to see the standbys.
	}
	i.checkRoles(ctx, group.Name, attachment.Login, address, roles)
	if err != nil || attachment.AllowsAsynchronousFailover {
		return err
	}
	var hasFileAccess bool
	if err = conn.QueryRow(ctx, fileAccessQuery).Scan(&hasFileAccess); err == nil && !hasFileAccess {
		i.addWarning(group.Name,
			"each read will wait for a commit through the standbys, because the administrator cannot check that the postmaster is alive; "+
				"grant it pg_read_server_files, and EXECUTE on pg_read_file(text, bigint, bigint, boolean) and pg_stat_file(text, boolean)")
	}
	return err
}

// checkOrigins checks that the server at address can track every replication origin that a move can use on primary.
// A standby that cannot stops its replay, and PostgreSQL does not require it to have the primary's limit.
func (i *Inspector) checkOrigins(shard, address string, server, primary probe) {
	requiredCount := min(max(primary.MaxOriginCount, primary.ForeignOriginCount+minOriginCount), primary.ForeignOriginCount+maxOriginCount)
	if server.MaxOriginCount < requiredCount {
		i.addProblem(shard, fmt.Sprintf("server %s can track %d replication origins, and a move needs %d there",
			address, server.MaxOriginCount, requiredCount),
			"raise max_replication_slots (from version 18, max_active_replication_origins) and restart the server")
	}
}

// probeServers returns a probe or an error for each address of group.
func (i *Inspector) probeServers(ctx context.Context, group *shardmap.Group) ([]probe, []error) {
	addresses := group.Attachment.Addresses
	probes, errs := make([]probe, len(addresses)), make([]error, len(addresses))
	for index, address := range addresses {
		var conn *pgx.Conn
		if conn, errs[index] = i.connector.WithLogin(group.GetLogin()).Connect(ctx, address, i.database); errs[index] == nil {
			probes[index], errs[index] = readProbe(ctx, conn)
			_ = conn.Close(ctx) // The probe has been read.
		}
	}
	return probes, errs
}

// findPrimary sets group.PrimaryIndex to the primary on the highest timeline, and Attachment.UnlistedStandbyCount.
func (i *Inspector) findPrimary(ctx context.Context, group *shardmap.Group) (primary probe, err error) {
	addresses := group.Attachment.Addresses
	probes, errs := i.probeServers(ctx, group)
	for index := range probes {
		if probes[index].Timeline > primary.Timeline {
			primary, group.PrimaryIndex = probes[index], index
		}
	}
	if primary.Timeline == 0 {
		return primary, errors.Join(append([]error{fmt.Errorf("none of %v is a reachable primary", addresses)}, errs...)...)
	}
	var standbyNames []string
	for index, other := range probes {
		standbyNames = append(standbyNames, other.StandbyName)
		switch address := addresses[index]; {
		case errs[index] != nil:
			i.addWarning(group.Name, "server %s was not checked: %v", address, errs[index])
		case other.SystemID != primary.SystemID, other.Timeline == primary.Timeline && !other.StartTime.Equal(primary.StartTime):
			i.addProblem(group.Name, fmt.Sprintf("server %s is not a standby of primary %s", address, addresses[group.PrimaryIndex]),
				"list only one shard's servers in each DSN")
		case other.Timeline != 0 && other.Timeline < primary.Timeline && other.ConnectedStandbyCount >= other.countSynchronousStandbys():
			i.addProblem(group.Name, fmt.Sprintf("server %s was promoted beside primary %s, which can still commit",
				addresses[group.PrimaryIndex], address), "stop or omit the one that must not get the writes")
		case other.WALLevel != "logical":
			i.addProblem(group.Name, fmt.Sprintf("wal_level is %s on %s, so changes cannot be decoded there", other.WALLevel, address),
				"set wal_level = logical and restart the server")
		case other.Timeline == 0 && readerNamePattern.MatchString(other.SynchronousStandbyNames):
			i.addProblem(group.Name, fmt.Sprintf("synchronous_standby_names = '%s' on standby %s would count the stream of a move as a standby "+
				"after its promotion", other.SynchronousStandbyNames, address), "list the application_name of each standby there")
		case other.SynchronousStandbyNames == "" && primary.SynchronousStandbyNames != "":
			i.addWarning(group.Name, "standby %s has no synchronous_standby_names; its failover must set them before it promotes the server",
				address)
		}
		if errs[index] != nil {
			continue
		}
		if i.checkOrigins(group.Name, addresses[index], other, primary); other.MaxPreparedCount == 0 {
			i.lacksPreparedTransactions.Store(true)
			i.addWarning(group.Name,
				"max_prepared_transactions is 0 on %s, so routers refuse the transactions that write there and on another shard, "+
					"which a move can make of any transaction with several keys; set it to 100 and restart the server", addresses[index])
		}
	}
	standbyNames = slices.Delete(standbyNames, group.PrimaryIndex, group.PrimaryIndex+1)
	group.Attachment.UnlistedStandbyCount = primary.countUnlistedStandbys(standbyNames)
	group.Attachment.UnlistedNames = primary.describeUnlistedNames(shardmap.UnlistedNames{}, standbyNames)
	return primary, nil
}

// checkFailover checks that commits wait for standbys, and that no other shard has the same primary.
func (i *Inspector) checkFailover(ctx context.Context, group *shardmap.Group, primary probe) {
	switch requiredCount := primary.countSynchronousStandbys(); {
	case readerNamePattern.MatchString(primary.SynchronousStandbyNames):
		i.addProblem(group.Name, fmt.Sprintf("synchronous_standby_names = '%s' would count the stream of a move as a standby",
			primary.SynchronousStandbyNames),
			"list the application_name of each standby there")
	case requiredCount == 0 && !group.Attachment.AllowsAsynchronousFailover:
		if i.canRunWithoutStandbys(ctx, group) {
			i.addWarning(group.Name, "synchronous_standby_names is empty; until a standby is synchronous, streams and cuts stop, "+
				"and a failover can lose acknowledged writes")
		} else {
			i.addProblem(group.Name, "synchronous_standby_names is empty, so a failover is asynchronous", "make a standby synchronous, "+waiverRemedy)
		}
	case primary.ConnectedStandbyCount < requiredCount:
		i.addProblem(group.Name, fmt.Sprintf("%d of %d synchronous standbys are connected, so no commit finishes",
			primary.ConnectedStandbyCount, requiredCount), "start the standbys")
	}
	identity := serverIdentity{primary.SystemID, primary.StartTime.UnixMicro()}
	i.mutex.Lock()
	other := i.shardsByServer[identity]
	i.shardsByServer[identity] = group.Name
	i.mutex.Unlock()
	if other != "" {
		i.addProblem(group.Name, "the server is also that of "+other, "give each shard its own server")
	}
}

// canRunWithoutStandbys reports whether group was attached with synchronous standbys, and its primary is the recorded one
// or replaces one that cannot commit. Monitor keeps such a shard in service too.
func (i *Inspector) canRunWithoutStandbys(ctx context.Context, group *shardmap.Group) bool {
	stored := i.StoredGroups[group.Name]
	if stored == nil || stored.Attachment.AllowsAsynchronousFailover || stored.Attachment.SystemID != group.Attachment.SystemID {
		return false
	}
	return stored.Attachment.Addresses[stored.PrimaryIndex] == group.Attachment.Addresses[group.PrimaryIndex] ||
		!canCommitThroughStandbys(ctx, i.connector, stored.Attachment, stored.PrimaryIndex, i.database, 0)
}

// checkRoles logs in as each of roles, as a router will.
func (i *Inspector) checkRoles(ctx context.Context, shard string, login auth.Login, address string, roles []auth.Role) {
	for _, role := range roles {
		if role.Name == login.Name {
			i.addProblem(shard, fmt.Sprintf("role %q is both the administrator and an application role", role.Name),
				"create a separate role for pgrekey")
			continue
		}
		roleLogin := login
		roleLogin.Role = role
		conn, err := i.connector.WithLogin(&roleLogin).Connect(ctx, address, i.database)
		if err != nil {
			i.addProblem(shard, fmt.Sprintf("role %q cannot log in: %v", role.Name, err),
				"create the role with the same password on every shard, and admit it in pg_hba.conf")
			continue
		}
		_ = conn.Close(ctx) // The login was the check.
	}
}
