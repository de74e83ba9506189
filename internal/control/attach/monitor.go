package attach

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// None of these durations affects safety: the read lease fences a deposed primary, and the term a replaced agent.
const (
	serverProbeInterval = 200 * time.Millisecond
	// primaryRetryInterval applies to a primary without a connection, because the routers wait for its next probe.
	primaryRetryInterval = 20 * time.Millisecond
	probeTimeout         = 2 * time.Second
	// connectionLifetime lets the probes follow a DNS name or a virtual address to another server.
	connectionLifetime = 5 * time.Second
	agentProbeInterval = 500 * time.Millisecond
	// maxMissedProbeCount is the number of consecutive unanswered probes after which an agent loses its shards.
	maxMissedProbeCount = 6
)

var errUnchanged = errors.New("the group is unchanged")

// GroupStore changes a group by compare-and-set.
type GroupStore interface {
	UpdateGroup(ctx context.Context, name string, update func(*shardmap.Group) error) (*shardmap.Group, error)
}

// Monitor records the failovers of attached shards, and reassigns the shards of an absent agent. The leading controller runs it.
type Monitor struct {
	Store      GroupStore
	Records    eventlog.Store
	View       *shardmap.View
	Connector  *postgres.Connector
	ProbeAgent func(ctx context.Context, host *shardmap.Host) error
	Logger     *slog.Logger
	history    walHistory
	// warnedTerms has, by address, the last term in which mustRecord has logged that it waits for other standbys.
	warnedTerms sync.Map
	// refusedIncarnations has, by server, the last incarnation for which probeServer has logged a failed check of the identity.
	refusedIncarnations sync.Map
	// lastProbes has the last probe, by address.
	lastProbes sync.Map
	// probeTimes has the probeTimes of each address.
	probeTimes sync.Map
	// pendingDecreases has a pendingDecrease, by the address of a primary.
	pendingDecreases sync.Map
}

// pendingDecrease is a value below Attachment.UnlistedStandbyCount that consecutive probes of a primary have shown in term.
type pendingDecrease struct {
	term         int64
	standbyCount int
	// walBytes is the flush position of the second of those probes, which follows every commit that a removed standby has acknowledged.
	walBytes int64
}

// server is one address of an attached shard.
type server struct {
	shard, address string
	login          auth.Login
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.monitorAgents(ctx) })
	m.history.loadPositions(ctx, m.Records)
	tasks.Go(func() { m.history.storePositions(ctx, m.Records, m.View) })
	cancels := map[server]context.CancelFunc{}
	_, _ = m.View.WaitUntil(ctx, func(state *shardmap.State) bool { // It returns when ctx ends.
		obsolete := maps.Clone(cancels)
		for _, group := range listAttachedGroups(state) {
			for _, address := range group.Attachment.Addresses {
				next := server{shard: group.Name, address: address, login: group.Attachment.Login}
				if delete(obsolete, next); cancels[next] == nil {
					serverCtx, cancel := context.WithCancel(ctx) //nolint:gosec // Cancelled below, or with ctx.
					cancels[next] = cancel
					tasks.Go(func() { m.monitorServer(serverCtx, next, state.Settings.Database) })
				}
			}
		}
		for removed, cancel := range obsolete {
			cancel()
			delete(cancels, removed)
		}
		return false
	})
}

func listAttachedGroups(state *shardmap.State) []*shardmap.Group {
	return slices.DeleteFunc(slices.Collect(maps.Values(state.Groups)), func(group *shardmap.Group) bool { return group.Attachment == nil })
}

func (m *Monitor) monitorServer(ctx context.Context, s server, database string) {
	connConfig := m.Connector.WithLogin(&s.login).BuildConfig(s.address, database)
	connConfig.RuntimeParams["application_name"], connConfig.ConnectTimeout = "pgrekey_probe", probeTimeout
	var forkedTimeline uint32
	var previous probe
	for ok := true; ok; ok = timeutil.Sleep(ctx, m.chooseRetryInterval(s)) == nil {
		startTime := time.Now()
		conn, err := pgx.ConnectConfig(ctx, connConfig)
		if err != nil {
			m.recordProbeTime(s.address, startTime, err)
			continue
		}
		for deadline := time.Now().Add(connectionLifetime); m.probeServer(ctx, conn, s, &forkedTimeline, &previous) == nil && time.Now().Before(deadline); {
			_ = timeutil.Sleep(ctx, serverProbeInterval)
		}
		_ = conn.Close(ctx) // The connection has no transaction.
	}
}

func (m *Monitor) chooseRetryInterval(s server) time.Duration {
	if address, _ := m.View.GetState().FindPrimaryAddress(s.shard); address == s.address {
		return primaryRetryInterval
	}
	return serverProbeInterval
}

func (m *Monitor) probeServer(ctx context.Context, conn *pgx.Conn, s server, forkedTimeline *uint32, previous *probe) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+4*commitProbeTimeout)
	defer cancel()
	readCtx, cancelRead := context.WithTimeout(ctx, probeTimeout)
	defer cancelRead()
	startTime, earlierPosition := time.Now(), m.history.getPosition(s.shard)
	result, err := readProbe(readCtx, conn)
	m.recordProbeTime(s.address, startTime, err)
	state := m.View.GetState()
	seen := state.Groups[s.shard]
	if err != nil || seen == nil {
		return err
	}
	// A standby is exempt, because it need not have replayed the identity.
	if result.Timeline != 0 && result.Incarnation != seen.Attachment.Incarnation {
		if err := shardconn.CheckIdentity(readCtx, conn.PgConn(), state.Map, seen); err != nil {
			if logged, _ := m.refusedIncarnations.Swap(s, result.Incarnation); logged != result.Incarnation {
				m.Logger.Warn("cannot confirm the identity of an attached server", "shard", s.shard, "address", s.address, "error", err)
			}
			_ = timeutil.Sleep(ctx, serverProbeInterval) // The caller checks ctx.
			return err
		}
	}
	if result.Incarnation == seen.Attachment.Incarnation && earlierPosition.isAheadOf(&result) {
		return m.recordRewind(ctx, seen)
	}
	result.LastReceivedTimeline, result.LastStandbyName = result.ReceivedTimeline, result.StandbyName
	if result.Incarnation == previous.Incarnation {
		result.LastStandbyName = cmp.Or(result.StandbyName, previous.LastStandbyName)
		result.LastReceivedTimeline = cmp.Or(result.ReceivedTimeline, previous.LastReceivedTimeline)
	}
	*previous = result
	if primary := m.getLastProbe(seen.Attachment.Addresses[seen.PrimaryIndex]); result.Timeline != 0 || !primary.ignoresStandby(result.LastStandbyName) {
		m.history.recordProbe(seen, &result)
	}
	m.history.recordStandbys(seen, s.address, &result, earlierPosition.Standbys)
	m.lastProbes.Store(s.address, result)
	if err := m.storeUnlistedStandbyCount(ctx, seen, s.address, &result); err != nil {
		return err
	}
	*forkedTimeline = cmp.Or(*forkedTimeline, seen.Attachment.ForkedTimelines[s.address])
	switch attachment, answerTime := seen.Attachment, time.Now(); {
	case m.mustRecord(ctx, seen, s.address, &result, forkedTimeline):
		if formerAddress := attachment.Addresses[seen.PrimaryIndex]; formerAddress != s.address {
			if err := waitForLeaseExpiry(ctx, formerAddress, answerTime); err != nil {
				return err
			}
		}
		return m.recordPrimary(ctx, seen, s, &result)
	case s.address == attachment.Addresses[seen.PrimaryIndex] && result.Incarnation != attachment.Incarnation && result.continuesShard(attachment):
		return m.recordRestart(ctx, seen, s.address, &result)
	}
	return m.storeForkedTimeline(ctx, seen, s.address, *forkedTimeline)
}

// recordPrimary follows mustRecord.
func (m *Monitor) recordPrimary(ctx context.Context, seen *shardmap.Group, s server, result *probe) error {
	lacksWAL := m.history.lacksWAL(seen, result)
	isProven := !lacksWAL && m.isHistoryProven(ctx, seen, s.address, result)
	group, err := m.Store.UpdateGroup(ctx, s.shard, func(group *shardmap.Group) error {
		if group.Term != seen.Term || !slices.Contains(group.Attachment.Addresses, s.address) ||
			group.Attachment.ForkedTimelines[s.address] != seen.Attachment.ForkedTimelines[s.address] {
			return errUnchanged
		}
		attachment := group.Attachment
		if result.Timeline != attachment.Timeline || s.address != attachment.Addresses[group.PrimaryIndex] {
			lacksWAL = lacksWAL || attachment.CanLoseCommits(result.WasStandby)
			attachment.UnlistedStandbyCount = result.countUnlistedStandbys(m.listStandbyNames(attachment, s.address))
		}
		attachment.Incarnation = result.Incarnation
		markPossibleLoss(group, lacksWAL, isProven)
		group.Term, group.PrimaryIndex, attachment.Timeline = group.Term+1, slices.Index(attachment.Addresses, s.address), result.Timeline
		attachment.SynchronousStandbyCount = result.computeRequiredStandbyCount(attachment)
		return nil
	})
	if err == nil {
		m.Logger.Info("the primary of an attached shard changed", "shard", s.shard, "address", s.address,
			"timeline", result.Timeline, "term", group.Term, "can_lack_commits", lacksWAL, "is_history_proven", isProven)
	}
	return err
}

// countUnlistedStandbys returns how many more synchronous standbys the primary has than its DSN lists.
// listedNames has the StandbyName of every other listed server. One whose name is unknown counts as synchronous.
func (p *probe) countUnlistedStandbys(listedNames []string) int {
	unlistedCount := p.DistinctStandbyCount
	for _, name := range listedNames {
		if name == "" || slices.Contains(p.CountedStandbyNames, name) {
			unlistedCount--
		}
	}
	return max(unlistedCount, 0)
}

// listStandbyNames returns the last probe.StandbyName of each address of attachment except primaryAddress.
func (m *Monitor) listStandbyNames(attachment *shardmap.Attachment, primaryAddress string) (names []string) {
	for _, address := range attachment.Addresses {
		if address != primaryAddress {
			names = append(names, m.getLastProbe(address).StandbyName)
		}
	}
	return names
}

func (m *Monitor) getLastProbe(address string) probe {
	stored, _ := m.lastProbes.Load(address)
	result, _ := stored.(probe)
	return result
}

// confirmDecrease reports whether standbyCount may replace a higher Attachment.UnlistedStandbyCount: every listed standby must have
// flushed what the removed ones can have acknowledged. It must get each result of the primary, which is at address.
func (m *Monitor) confirmDecrease(seen *shardmap.Group, address string, result *probe, standbyCount int) bool {
	attachment := seen.Attachment
	if standbyCount >= attachment.UnlistedStandbyCount || result.SystemID != attachment.SystemID || result.Timeline != attachment.Timeline {
		m.pendingDecreases.Delete(address)
		return false
	}
	stored, _ := m.pendingDecreases.Load(address)
	pending, isPending := stored.(pendingDecrease)
	if !isPending || pending.term != seen.Term || pending.standbyCount != standbyCount {
		m.pendingDecreases.Store(address, pendingDecrease{term: seen.Term, standbyCount: standbyCount})
		return false
	}
	pending.walBytes = cmp.Or(pending.walBytes, result.FlushedWALBytes)
	m.pendingDecreases.Store(address, pending)
	return !slices.ContainsFunc(attachment.Addresses, func(other string) bool {
		standby := m.getLastProbe(other)
		return other != address &&
			(standby.SystemID != result.SystemID || standby.ReceivedTimeline != result.Timeline || standby.ReceivedWALBytes < pending.walBytes)
	})
}

// storeUnlistedStandbyCount updates Attachment.UnlistedStandbyCount and Attachment.UnlistedNames if the server at address is the primary.
func (m *Monitor) storeUnlistedStandbyCount(ctx context.Context, seen *shardmap.Group, address string, result *probe) error {
	if address != seen.Attachment.Addresses[seen.PrimaryIndex] {
		return nil
	}
	listedNames, knownNames := m.listStandbyNames(seen.Attachment, address), seen.Attachment.UnlistedNames
	standbyCount, names := max(result.countUnlistedStandbys(listedNames), m.countUnseenStandbys(seen)), knownNames
	if result.SystemID == seen.Attachment.SystemID && result.Timeline == seen.Attachment.Timeline {
		names = result.describeUnlistedNames(knownNames, listedNames)
	}
	hasSameNames := slices.Equal(names.SeenNames, knownNames.SeenNames) && names.SurplusCount == knownNames.SurplusCount
	canDecrease := m.confirmDecrease(seen, address, result, standbyCount)
	if !canDecrease && standbyCount <= seen.Attachment.UnlistedStandbyCount && hasSameNames {
		return nil
	}
	_, err := m.Store.UpdateGroup(ctx, seen.Name, func(group *shardmap.Group) error {
		if group.Term != seen.Term {
			return errUnchanged
		}
		if group.Attachment.UnlistedNames = names; canDecrease || standbyCount > group.Attachment.UnlistedStandbyCount {
			group.Attachment.UnlistedStandbyCount = standbyCount
		}
		return nil
	})
	if err == nil && (canDecrease || standbyCount > seen.Attachment.UnlistedStandbyCount) {
		m.Logger.Info("the number of synchronous standbys that the DSN omits has changed", "shard", seen.Name, "standby_count", standbyCount)
	}
	return err
}

// storeForkedTimeline lets the next leader know of a drill, even if the primary is then down. A timeline of 0 ends the drill.
func (m *Monitor) storeForkedTimeline(ctx context.Context, seen *shardmap.Group, address string, timeline uint32) error {
	if timeline == seen.Attachment.ForkedTimelines[address] {
		return nil
	}
	_, err := m.Store.UpdateGroup(ctx, seen.Name, func(group *shardmap.Group) error {
		if group.Term != seen.Term {
			return errUnchanged
		}
		timelines := map[string]uint32{}
		maps.Copy(timelines, group.Attachment.ForkedTimelines)
		if timelines[address] = timeline; timeline == 0 {
			delete(timelines, address)
		}
		group.Attachment.ForkedTimelines = timelines
		return nil
	})
	if err == nil {
		m.Logger.Info("stored the forked timeline of a server", "shard", seen.Name, "address", address, "timeline", timeline)
	}
	return err
}

// mustRecord reports whether the server at address has replaced the primary of group, or is that primary with another quorum.
// forkedTimeline is 0, or the server's timeline if the primary has committed since the server's promotion. It then lacks commits for good.
func (m *Monitor) mustRecord(ctx context.Context, group *shardmap.Group, address string, result *probe, forkedTimeline *uint32) bool {
	attachment, database := group.Attachment, m.View.GetState().Settings.Database
	index, unseenCount := slices.Index(attachment.Addresses, address), m.countUnseenStandbys(group)
	if result.Timeline != *forkedTimeline || index == group.PrimaryIndex {
		*forkedTimeline = 0
	}
	canCommit := func(serverIndex int) bool {
		minStandbyCount := 1
		if serverIndex == group.PrimaryIndex && attachment.AllowsAsynchronousFailover {
			minStandbyCount = 0 // Only its shutdown deposes a primary without synchronous standbys.
		}
		return canCommitThroughStandbys(ctx, m.Connector, attachment, serverIndex, database, minStandbyCount)
	}
	switch {
	case index < 0 || result.SystemID != attachment.SystemID || result.Timeline < attachment.Timeline:
		return false
	case index == group.PrimaryIndex:
		return result.Timeline > attachment.Timeline || result.computeRequiredStandbyCount(attachment) != attachment.SynchronousStandbyCount
	case *forkedTimeline != 0:
		return false
	case result.Timeline == attachment.Timeline: // Two promotions can choose the same timeline.
		return canCommit(index) && !canCommit(group.PrimaryIndex)
	}
	// The operator can have cleared the primary's synchronous_standby_names for a drill with its only standby.
	hasQuorum, minStandbyCount := canCommit(index), 0
	if hasQuorum && !attachment.AllowsAsynchronousFailover {
		minStandbyCount = 1
	}
	if canCommitThroughStandbys(ctx, m.Connector, attachment, group.PrimaryIndex, database, minStandbyCount) {
		*forkedTimeline = result.Timeline // The standby was promoted beside a working primary, as in a drill.
		m.Logger.Warn("a server was promoted beside a primary that still commits; to use it, stop that primary and run `pgrekey cluster attach`",
			"shard", group.Name, "address", address, "timeline", result.Timeline)
		return false
	}
	if hasQuorum || attachment.SynchronousStandbyCount == 0 {
		return true
	}
	unproven := m.listUnprovenStandbys(ctx, group, address, result.Timeline)
	unlistedCount := max(attachment.UnlistedStandbyCount, len(attachment.UnlistedNames.SeenNames), unseenCount, m.countUnseenStandbys(group))
	if len(unproven)+unlistedCount < attachment.SynchronousStandbyCount {
		return true
	}
	if loggedTerm, _ := m.warnedTerms.Swap(address, group.Term); loggedTerm != group.Term {
		m.Logger.Warn("a promoted server can lack commits that other standbys have acknowledged; start the primary, make those standbys "+
			"follow the promoted server, or accept the loss with `pgrekey cluster attach`", "shard", group.Name, "address", address,
			"standbys", unproven, "unlisted_standby_count", unlistedCount)
	}
	return false
}

// computeRequiredStandbyCount keeps a primary that has become asynchronous without a waiver from releasing changes, which stops the cuts.
func (p *probe) computeRequiredStandbyCount(attachment *shardmap.Attachment) int {
	if attachment.AllowsAsynchronousFailover {
		return p.countSynchronousStandbys()
	}
	return max(p.countSynchronousStandbys(), 1)
}

func (m *Monitor) monitorAgents(ctx context.Context) {
	missedCounts := map[string]int{}
	for timeutil.Sleep(ctx, agentProbeInterval) == nil {
		state := m.View.GetState()
		groups := listAttachedGroups(state)
		if len(groups) == 0 {
			continue
		}
		liveHosts := m.listLiveHosts(ctx, state)
		for name := range state.Hosts {
			if missedCounts[name]++; slices.Contains(liveHosts, name) {
				missedCounts[name] = 0
			}
		}
		loads := countAttachedShards(groups)
		for _, group := range groups {
			if len(liveHosts) > 0 && missedCounts[group.Attachment.AgentHost] >= maxMissedProbeCount {
				m.reassignShard(ctx, group, chooseAgent(liveHosts, loads))
			}
		}
	}
}

func (m *Monitor) listLiveHosts(ctx context.Context, state *shardmap.State) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, agentProbeInterval)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for name, host := range state.Hosts {
		probes.Go(func() {
			if m.ProbeAgent(ctx, host) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				names = append(names, name)
			}
		})
	}
	probes.Wait()
	return names
}

func (m *Monitor) reassignShard(ctx context.Context, seen *shardmap.Group, host string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := m.Store.UpdateGroup(ctx, seen.Name, func(group *shardmap.Group) error {
		if group.Term != seen.Term {
			return errUnchanged
		}
		group.Term, group.Attachment.AgentHost = group.Term+1, host
		return nil
	})
	if err == nil {
		m.Logger.Warn("another agent takes over an attached shard", "shard", seen.Name, "absent_host", seen.Attachment.AgentHost, "host", host)
	}
}

// countAttachedShards returns the number of groups of each agent.
func countAttachedShards(groups []*shardmap.Group) map[string]int {
	loads := map[string]int{}
	for _, group := range groups {
		loads[group.Attachment.AgentHost]++
	}
	return loads
}

// chooseAgent returns the one of hosts with the fewest shards, and counts one more for it in loads.
func chooseAgent(hosts []string, loads map[string]int) string {
	host := slices.MinFunc(hosts, func(a, b string) int { return cmp.Or(loads[a]-loads[b], cmp.Compare(a, b)) })
	loads[host]++
	return host
}
