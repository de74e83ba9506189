package preflight

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/sizing"
)

const (
	// moveConnectionCount is what the controllers and the agents of a move need on one primary, whatever the number of shards.
	moveConnectionCount = 24
	// cutLockPercent is the part of a lock table that a cut may take. The rest is for the application.
	cutLockPercent = 75

	serverLimitsQuery = `WITH session AS (
		SELECT usesysid, pid = ANY (%s) AS is_routed FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND NOT starts_with(application_name, 'pgrekey'))
	SELECT current_setting('max_connections')::integer, current_setting('max_prepared_transactions')::integer,
		current_setting('max_locks_per_transaction')::integer,
		(SELECT count(*) FROM session WHERE NOT is_routed), ARRAY(SELECT count(*)::integer FROM session WHERE is_routed GROUP BY usesysid)`
	routedProcessesQuery = `SELECT process_id FROM pgrekey.routed_session JOIN pg_stat_activity ON pid = process_id
		WHERE backend_start <= registration_time`
)

// ServerLimits has the settings and sessions of a primary that limit the number of routers and of new shards.
type ServerLimits struct {
	MaxConnectionCount, MaxPreparedCount, LocksPerTransaction int
	// DirectSessionCount counts the sessions of applications that use no router.
	DirectSessionCount int
	// RoutedSessionCounts has the number of the routers' sessions for each role.
	RoutedSessionCounts []int
}

// ReadServerLimits reads those of the primary of conn. isSource is false for a server without the schema pgrekey.
func ReadServerLimits(ctx context.Context, conn *pgx.Conn, isSource bool) (ServerLimits, error) {
	routedProcesses := "ARRAY[]::integer[]"
	if isSource {
		routedProcesses = routedProcessesQuery
	}
	rows, _ := conn.Query(ctx, fmt.Sprintf(serverLimitsQuery, routedProcesses))
	limits, err := pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[ServerLimits])
	if err != nil {
		return limits, fmt.Errorf("read the limits of connections and locks: %w", err)
	}
	return limits, nil
}

// PredictManagedLimits returns the limits of a new managed shard with the configuration's settings.
// Its default max_connections depends on its machine, and is taken to be defaultConnectionCount.
func PredictManagedLimits(settings map[string]string, defaultConnectionCount int) ServerLimits {
	limits := ServerLimits{MaxConnectionCount: defaultConnectionCount, MaxPreparedCount: defaultConnectionCount / 3, LocksPerTransaction: 64}
	fields := map[string]*int{
		"max_connections": &limits.MaxConnectionCount, "max_prepared_transactions": &limits.MaxPreparedCount,
		"max_locks_per_transaction": &limits.LocksPerTransaction,
	}
	for name, text := range settings {
		if value, err := strconv.Atoi(text); err == nil && fields[strings.ToLower(name)] != nil {
			*fields[strings.ToLower(name)] = value
		}
	}
	return limits
}

// CheckWidth returns a *refusal.Error if a server lacks the connections for routerCount routers, or the locks for a cut of all ranges.
// The keys of servers describe them, as in "shard shard1_000". Each problem names only the first server that has it.
func (p *Plan) CheckWidth(servers map[string]ServerLimits, routerCount int) error {
	poolCount := routerCount
	for _, limits := range servers {
		poolCount = max(poolCount, limits.countRolePools(routerCount))
	}
	var connectionFindings, lockFindings report
	for _, server := range slices.Sorted(maps.Keys(servers)) {
		connectionFindings.checkConnections(server, servers[server], routerCount, poolCount)
		lockFindings.checkLockTable(server, servers[server], p.Target.CountRanges())
	}
	var findings report
	for _, found := range []report{connectionFindings, lockFindings} {
		if len(found.problems) > 1 {
			found.problems[0].Reason += fmt.Sprintf("; %d more servers have that problem", len(found.problems)-1)
		}
		findings.problems = append(findings.problems, found.problems[:min(len(found.problems), 1)]...)
	}
	return findings.getRefusal()
}

// countRolePools returns an upper bound of the pairs of a router and a role. A role with few sessions cannot be on every router.
func (l ServerLimits) countRolePools(routerCount int) (poolCount int) {
	for _, sessionCount := range l.RoutedSessionCounts {
		poolCount += min(sessionCount, routerCount)
	}
	return poolCount
}

// checkConnections requires one connection for each router's lease, and one for each of poolCount pairs of a router and a role.
func (r *report) checkConnections(server string, limits ServerLimits, routerCount, poolCount int) {
	routedCount := routerCount + poolCount
	requiredCount := routedCount + moveConnectionCount
	for requiredCount-sizing.CountReservedConnections(requiredCount) < routedCount {
		requiredCount++
	}
	if requiredCount += limits.DirectSessionCount; limits.MaxConnectionCount < requiredCount {
		r.addProblem(fmt.Sprintf("max_connections is %d on %s, but the move needs %d (routers: %d, their sessions: %d, direct sessions: %d)",
			limits.MaxConnectionCount, server, requiredCount, routerCount, routedCount, limits.DirectSessionCount),
			fmt.Sprintf("raise max_connections to at least %d (for managed shards in postgres.settings) and restart the servers, "+
				"or run fewer routers", requiredCount))
	}
}

// checkLockTable requires a lock for each range, which the freeze of a cut holds in one transaction.
func (r *report) checkLockTable(server string, limits ServerLimits, rangeCount int) {
	transactionCount := limits.MaxConnectionCount + limits.MaxPreparedCount
	if usablePercent := transactionCount * cutLockPercent; limits.LocksPerTransaction*usablePercent < rangeCount*100 {
		r.addProblem(fmt.Sprintf("the lock table has %d entries on %s, but a cut can lock all %d ranges",
			limits.LocksPerTransaction*transactionCount, server, rangeCount),
			fmt.Sprintf("raise max_locks_per_transaction to at least %d (for managed shards in postgres.settings) and restart the servers",
				(rangeCount*100+usablePercent-1)/max(usablePercent, 1)))
	}
}
