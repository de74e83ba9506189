package bootstrap

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// AttachRequest describes existing shards that become the current layout.
type AttachRequest struct {
	Servers         *shardmap.ServerSet
	KeyColumns      []string
	TableKeys       []catalog.TableKey
	Rule            placement.ExistingRule
	ReferenceTables []string
	Assumed         preflight.Assumptions
	// ReplicaCount is that of the managed shards of later moves.
	ReplicaCount int
}

// attachment is one run of Session.Attach.
type attachment struct {
	*Session
	request   *AttachRequest
	inspector *attach.Inspector
	// state has the map and the groups that will be stored.
	state  *shardmap.State
	groups []*shardmap.Group
	// lockConns has the sessions of lockShards.
	lockConns []*pgx.Conn
}

// AttachShards checks the shards of request, installs their fences, and writes the map last. After
// a failure it can be called again. If the same shards are attached already, it replaces
// their addresses, logins and roles. If the controllers have lost the map of the shards, it restores that.
// It returns the warnings of the checks.
func (s *Session) AttachShards(ctx context.Context, request *AttachRequest) (warnings []string, err error) {
	if len(request.Servers.Roles) == 0 {
		return nil, errors.New("no application role is listed, so no client could log in to a router; add `roles`, or pass --role")
	}
	stored, err := s.registerHosts(ctx)
	if err != nil {
		return nil, err
	}
	a := &attachment{Session: s, request: request, inspector: attach.NewInspector(s.Connector, request.Servers.Database)}
	switch {
	case stored.Map == nil && (request.Rule.Function == "" || s.hasMapCopy(ctx, request.Servers)):
		warnings, err = a.restoreMap(ctx, stored)
	case stored.Map == nil || stored.Map.IsDetached:
		warnings, err = a.attachShards(ctx, stored)
	default:
		err = a.updateShards(ctx, stored)
	}
	if refusal, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
		refusal.Operation = cmp.Or(refusal.Operation, "the attachment")
		return nil, refusal
	}
	return append(warnings, a.inspector.GetWarnings()...), err
}

func (a *attachment) runOnPrimaries(ctx context.Context, groups []*shardmap.Group, run func(conn *pgx.Conn, shardIndex int) error) error {
	var shards []string
	for _, group := range groups {
		shards = append(shards, group.Name)
	}
	primaries := a.openPrimaries(a.state, a.request.Servers.Database)
	return primaries.RunOnAllShards(ctx, shards, func(_ context.Context, conn *pgx.Conn, shard string) error {
		return run(conn, slices.Index(shards, shard))
	})
}

// buildState finds the primaries, and derives the map from the catalogs of the first one.
func (a *attachment) buildState(ctx context.Context, stored *shardmap.State, layoutID int) (err error) {
	servers := a.request.Servers
	if a.groups, err = a.inspector.CreateGroups(ctx, stored, layoutID, servers.Attachments, servers.Roles); err != nil {
		return err
	}
	shardMap := &shardmap.Map{FormatVersion: shardmap.FormatVersion, Database: servers.Database, Roles: servers.Roles, LastLayoutID: layoutID}
	a.state = &shardmap.State{Map: shardMap, Groups: map[string]*shardmap.Group{}}
	for _, group := range a.groups {
		a.state.Groups[group.Name] = group
	}
	err = a.runOnPrimaries(ctx, a.groups[:1], func(conn *pgx.Conn, _ int) (err error) {
		shardMap.Tables, err = introspect.ReadTables(ctx, conn, a.request.ReferenceTables)
		return err
	})
	if err != nil {
		return err
	}
	if shardMap.Current, err = placement.CreateUniformLayout(layoutID, len(a.groups), a.request.KeyColumns,
		shardMap.Tables, a.request.TableKeys...); err != nil {
		return err
	}
	return placement.ApplyRule(shardMap.Current, a.request.Rule)
}

func (a *attachment) attachShards(ctx context.Context, stored *shardmap.State) (warnings []string, err error) {
	if a.request.Rule.Function == "" {
		return nil, errors.New("the existing key function is not named; add `key` and `function`, or pass --key and --function")
	}
	var lastLayoutID int
	var lastEpoch int64
	if stored.Map != nil {
		lastLayoutID, lastEpoch = stored.Map.LastLayoutID, stored.Map.Epoch
		if stored.IsAttached(stored.Map.Current) {
			return nil, errors.New("an earlier `pgrekey cluster detach` has not finished; run it again")
		}
	} else if err := a.checkNoLostCluster(ctx); err != nil {
		return nil, err
	}
	for _, group := range stored.Groups {
		lastLayoutID = max(lastLayoutID, group.LayoutID)
	}
	if err := a.buildState(ctx, stored, lastLayoutID+1); err != nil {
		return nil, err
	}
	defer a.unlockShards(ctx)
	if err := a.lockShards(ctx); err != nil {
		return nil, err
	}
	shardMap := a.state.Map
	preflight.MarkAssumedKeys(shardMap.Tables, a.request.Assumed.Unique)
	sequences, err := preflight.CheckCurrentShards(ctx, a.Connector, a.state, a.request.Assumed)
	if err == nil {
		err = a.checkAttachedCollations(ctx)
	}
	if err != nil {
		return nil, err
	}
	reconciled := sequence.ReconcileSequences(nil, sequences, 0)
	shardMap.Sequences, shardMap.SequenceShards = reconciled.Sequences, reconciled.HighestShards
	intervalEnds := sequence.FindIntervalEnds(shardMap.Sequences, sequences)
	if rule := a.request.Rule; len(rule.Buckets) == 0 && rule.Function == keyspace.FunctionRange {
		a.inspector.CheckInterleaving(shardMap.Sequences, shardMap.Current.Shards)
	}
	fenceEpoch, err := a.checkShards(ctx)
	if err == nil {
		err = a.checkExclusive(ctx, stored)
	}
	if err != nil {
		return nil, err
	}
	shardMap.Epoch = max(fenceEpoch, lastEpoch) + 1
	for _, problem := range reconciled.Errors {
		warnings = append(warnings, "a move will be refused: "+problem.Error())
	}
	// The connections of a.state check no identity, because the shards do not have it yet, and a standby gets it later.
	identified := *shardMap
	identified.ClusterID = rand.Text()
	err = a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) error {
		if err := fence.InstallSchema(ctx, conn, &identified, a.groups[shardIndex].Name); err != nil {
			return err
		}
		// A direct client can have committed a row of another shard since the first check, which had to precede the fence.
		if err := a.checkRows(ctx, conn, shardIndex, false); err != nil {
			return err
		}
		if err := storedtime.InstallWrappers(ctx, conn, shardMap.Tables); err != nil {
			return err
		}
		if _, err := fence.RecordSQL(ctx, conn); err != nil {
			return err
		}
		return sequence.RecordIntervalEnds(ctx, conn, intervalEnds[shardIndex])
	})
	if refusal := a.inspector.GetRefusal(); err == nil && refusal != nil {
		return nil, refusal
	} else if err == nil {
		err = a.skipStoredValues(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; run the command again", err)
	}
	if err := a.checkExclusive(ctx, stored); err != nil {
		return nil, err
	}
	shardMap.ClusterID = identified.ClusterID
	if former := stored.Map; former != nil && former.ClusterID != "" {
		shardMap.FormerClusterIDs = append(slices.Clone(former.FormerClusterIDs), former.ClusterID)
	}
	return warnings, a.storeState(ctx)
}

// checkShards checks the placement and the generated keys of every row,
// and returns the highest epoch of the fences that earlier attempts left.
func (a *attachment) checkShards(ctx context.Context) (int64, error) {
	epochs := make([]int64, len(a.groups))
	err := a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) (err error) {
		var hasRanges bool
		if epochs[shardIndex], hasRanges, err = fence.ReadEpoch(ctx, conn); err != nil {
			return err
		} else if hasRanges {
			return errors.New("the database is part of a move of another cluster, or was closed by one; end that move, " +
				"and run `pgrekey cluster detach` there")
		}
		header, err := mapcopy.ReadHeader(ctx, conn)
		if err != nil {
			return err
		}
		epochs[shardIndex] = max(epochs[shardIndex], header.Epoch)
		rule := a.request.Rule
		return a.checkRows(ctx, conn, shardIndex, len(rule.Buckets) == 0 && rule.Function != keyspace.FunctionRange)
	})
	if err == nil {
		err = a.inspector.CheckGeneratedKeys(ctx, a.state, a.groups)
	}
	if err != nil {
		return 0, err
	}
	return slices.Max(epochs), a.inspector.GetRefusal()
}

func (a *attachment) checkRows(ctx context.Context, conn *pgx.Conn, shardIndex int, isBucketCountImplied bool) error {
	group := a.groups[shardIndex]
	reader, err := shardconn.OpenReader(ctx, conn, shardconn.ListStandbys(a.Connector, a.state, group))
	if err != nil {
		return err
	}
	defer reader.Close(ctx)
	group.Attachment.RowSummary, err = a.inspector.CheckRows(ctx, reader, a.state.Map.Current, group.Name, isBucketCountImplied)
	return err
}

func (a *attachment) storeState(ctx context.Context) error {
	if err := a.store.PutSettings(ctx, shardmap.Settings{ReplicaCount: a.request.ReplicaCount, Database: a.state.Map.Database}); err != nil {
		return err
	}
	if err := a.storeGroups(ctx); err != nil {
		return err
	}
	written, err := a.store.UpdateMap(ctx, func(stored *shardmap.Map) error {
		if stored.Current != nil && !stored.IsDetached {
			return ErrAlreadyInitialized
		}
		epoch := max(stored.Epoch, a.state.Map.Epoch)
		*stored = *a.state.Map
		stored.Epoch = epoch
		return nil
	})
	if err == nil {
		_, err = a.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil && state.Map.Epoch >= written.Epoch })
	}
	if err == nil {
		a.copyFirstMap(ctx, written)
	}
	return err
}

func (a *attachment) storeGroups(ctx context.Context) error {
	for _, group := range a.groups {
		if err := a.store.PutGroup(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// isTargetOfMove reports whether the first of servers has an address of the first attached shard of the running move.
func isTargetOfMove(state *shardmap.State, servers *shardmap.ServerSet) bool {
	move := state.Map.Move
	return move != nil && state.IsAttached(move.Target) && len(servers.Attachments) > 0 &&
		state.Groups[move.Target.Shards[0]].Attachment.SharesAddress(&servers.Attachments[0])
}

// orderAttachments returns attachments, which has one element for each shard of layout, in the order of those shards as far as their
// addresses show it. A partial move chooses that order itself.
func orderAttachments(state *shardmap.State, layout *shardmap.Layout, attachments []shardmap.Attachment) []shardmap.Attachment {
	ordered := slices.Clone(attachments)
	for index, shard := range layout.Shards {
		stored := state.Groups[shard].Attachment
		isSameShard := func(attachment shardmap.Attachment) bool { return stored.SharesAddress(&attachment) }
		if offset := slices.IndexFunc(ordered[index:], isSameShard); offset > 0 {
			ordered[index], ordered[index+offset] = ordered[index+offset], ordered[index]
		}
	}
	return ordered
}

// updateShards replaces what can change without moving a row, in the current layout or in the target of a move.
// The key function may be omitted.
func (a *attachment) updateShards(ctx context.Context, stored *shardmap.State) (err error) {
	current, servers := stored.Map.Current, a.request.Servers
	if isTargetOfMove(stored, servers) {
		current = stored.Map.Move.Target
	}
	if !stored.IsAttached(current) || len(servers.Attachments) != len(current.Shards) || servers.Database != stored.Map.Database {
		return ErrAlreadyInitialized
	}
	a.inspector.StoredGroups = stored.Groups
	if a.request.Rule.Function == "" {
		attachments := orderAttachments(stored, current, servers.Attachments)
		a.groups, err = a.inspector.CreateGroups(ctx, stored, current.ID, attachments, servers.Roles, current.Shards...)
	} else if err = a.buildState(ctx, stored, current.ID); err == nil && !reflect.DeepEqual(a.state.Map.Current, current) {
		err = ErrAlreadyInitialized
	}
	if err != nil {
		return err
	}
	for _, group := range a.groups {
		previous := stored.Groups[group.Name].Attachment
		isSameShard := group.Attachment.SystemID == previous.SystemID &&
			(group.Attachment.Timeline >= previous.Timeline || a.inspector.CanCommit(ctx, group))
		if !group.Attachment.SharesAddress(previous) || !isSameShard && !a.isUpgradedShard(ctx, stored, group) {
			return fmt.Errorf("the DSN of shard %s leads to another shard or to a deposed primary; keep the order of the shards, "+
				"and at least one of %v", group.Name, previous.Addresses)
		}
		if group.Attachment.Timeline > previous.Timeline && !a.inspector.CanCommit(ctx, group) && a.inspector.CanCommit(ctx, stored.Groups[group.Name]) {
			return fmt.Errorf("server %s of shard %s was promoted beside a primary that still commits; make it a standby, or omit it",
				group.Attachment.Addresses[group.PrimaryIndex], group.Name)
		}
		group.Attachment.AgentHost = previous.AgentHost
		copyForkedTimelines(group, previous)
		if a.canLackCommits(ctx, group, stored.Groups[group.Name]) {
			group.MarkRestored()
		}
	}
	if err := a.checkRemovedRoles(ctx, stored); err != nil {
		return err
	}
	if err := a.updateTargetPasswords(ctx, stored); err != nil {
		return err
	}
	if err := a.storeGroups(ctx); err != nil {
		return err
	}
	_, err = a.store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		shardMap.Roles = servers.Roles
		return nil
	})
	return err
}

// copyForkedTimelines keeps the drills that previous has recorded for the listed servers of group, except for its primary.
func copyForkedTimelines(group *shardmap.Group, previous *shardmap.Attachment) {
	next := group.Attachment
	next.ForkedTimelines = maps.Clone(previous.ForkedTimelines)
	maps.DeleteFunc(next.ForkedTimelines, func(address string, _ uint32) bool {
		return next.SystemID != previous.SystemID || address == next.Addresses[group.PrimaryIndex] || !slices.Contains(next.Addresses, address)
	})
}

// canLackCommits reports whether the primary of group has replaced that of stored, and can lack its acknowledged commits.
func (a *attachment) canLackCommits(ctx context.Context, group, stored *shardmap.Group) bool {
	next, previous := group.Attachment, stored.Attachment
	if next.SystemID != previous.SystemID {
		return false
	}
	if next.Timeline == previous.Timeline { // Two promotions can choose the same timeline.
		return !next.AllowsAsynchronousFailover && next.Addresses[group.PrimaryIndex] != previous.Addresses[stored.PrimaryIndex] &&
			!a.inspector.CanCommit(ctx, group)
	}
	return next.Timeline < previous.Timeline || previous.CanLoseCommits(next.WasStandby) ||
		previous.ForkedTimelines[next.Addresses[group.PrimaryIndex]] != 0 || !a.inspector.CanCommit(ctx, group)
}
