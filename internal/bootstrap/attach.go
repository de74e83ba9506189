package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/attach"
	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/placement"
	"github.com/pgrekey/pgrekey/internal/preflight"
	"github.com/pgrekey/pgrekey/internal/sequence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// AttachRequest describes existing shards that become the current layout.
type AttachRequest struct {
	Servers         *shardmap.ServerSet
	KeyColumns      []string
	TableKeys       []catalog.TableKey
	Rule            placement.ExistingRule
	ReferenceTables []string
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
}

// Attach checks the shards of request, installs their fences, and writes the map last. After
// a failure it can be called again. If the same shards are attached already, it replaces
// their addresses, logins and roles. It returns the warnings of the checks.
func (s *Session) Attach(ctx context.Context, request *AttachRequest) (warnings []string, err error) {
	if len(request.Servers.Roles) == 0 {
		return nil, errors.New("no application role is listed, so no client could log in to a router; add `roles`, or pass --role")
	}
	for _, host := range s.node.Hosts {
		if err := s.store.PutHost(ctx, host); err != nil {
			return nil, err
		}
	}
	stored, err := s.store.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	a := &attachment{Session: s, request: request, inspector: attach.NewInspector(s.Connector, request.Servers.Database)}
	if stored.Map == nil || stored.Map.IsDetached {
		warnings, err = a.attachShards(ctx, stored)
	} else {
		err = a.updateShards(ctx, stored)
	}
	if refusal, isRefusal := errors.AsType[*preflight.RefusalError](err); isRefusal {
		refusal.Operation = "the attachment"
		return nil, refusal
	}
	return append(warnings, a.inspector.GetWarnings()...), err
}

func (a *attachment) runOnPrimaries(ctx context.Context, groups []*shardmap.Group, run func(conn *pgx.Conn, shardIndex int) error) error {
	return attach.RunOnPrimaries(ctx, a.Connector, a.state, a.request.Servers.Database, groups, run)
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
		shardMap.Tables, err = catalog.ReadTables(ctx, conn, a.request.ReferenceTables)
		return err
	})
	if err != nil {
		return err
	}
	if shardMap.Current, err = placement.CreateUniformLayout(layoutID, len(a.groups), a.request.KeyColumns, shardMap.Tables, a.request.TableKeys...); err != nil {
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
	}
	for _, group := range stored.Groups {
		lastLayoutID = max(lastLayoutID, group.LayoutID)
	}
	if err := a.buildState(ctx, stored, lastLayoutID+1); err != nil {
		return nil, err
	}
	shardMap := a.state.Map
	sequences, err := preflight.CheckCurrentShards(ctx, a.Connector, a.state)
	if err != nil {
		return nil, err
	}
	if shardMap.Epoch, err = a.checkShards(ctx); err != nil {
		return nil, err
	}
	shardMap.Epoch = max(shardMap.Epoch, lastEpoch) + 1
	limits, warnings := sequence.PlanLimits(sequences)
	err = a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) error {
		if err := fence.Install(ctx, conn, shardMap, a.groups[shardIndex].Name); err != nil {
			return err
		}
		return sequence.RecordLimits(ctx, conn, limits[shardIndex])
	})
	if err == nil {
		err = a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) error { return sequence.ApplyLimits(ctx, conn, limits[shardIndex]) })
	}
	if err != nil {
		return nil, fmt.Errorf("%w; run the command again", err)
	}
	return warnings, a.storeState(ctx)
}

// checkShards checks the placement of every row, and returns the highest epoch of the fences that earlier attempts left.
func (a *attachment) checkShards(ctx context.Context) (int64, error) {
	epochs := make([]int64, len(a.groups))
	err := a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) (err error) {
		var hasRanges bool
		if epochs[shardIndex], hasRanges, err = fence.ReadEpoch(ctx, conn); err != nil {
			return err
		} else if hasRanges {
			return errors.New("the database is part of a move of another cluster, or was closed by one; end that move, and run `pgrekey cluster detach` there")
		}
		rule := a.request.Rule
		return a.inspector.CheckRows(ctx, conn, a.state.Map.Current, a.groups[shardIndex].Name, len(rule.Buckets) == 0 && rule.Function != keyspace.FunctionRange)
	})
	if err != nil {
		return 0, err
	}
	return slices.Max(epochs), a.inspector.GetRefusal()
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

// updateShards replaces what can change without moving a row. The key function may be omitted.
func (a *attachment) updateShards(ctx context.Context, stored *shardmap.State) (err error) {
	current, servers := stored.Map.Current, a.request.Servers
	if !stored.IsAttached(current) || len(servers.Attachments) != len(current.Shards) || servers.Database != stored.Map.Database {
		return ErrAlreadyInitialized
	}
	if a.request.Rule.Function == "" {
		a.groups, err = a.inspector.CreateGroups(ctx, stored, current.ID, servers.Attachments, servers.Roles)
	} else if err = a.buildState(ctx, stored, current.ID); err == nil && !reflect.DeepEqual(a.state.Map.Current, current) {
		err = ErrAlreadyInitialized
	}
	if err != nil {
		return err
	}
	for _, group := range a.groups {
		previous := stored.Groups[group.Name].Attachment
		isListed := func(address string) bool { return slices.Contains(previous.Addresses, address) }
		if group.Attachment.SystemID != previous.SystemID || group.Attachment.Timeline < previous.Timeline || !slices.ContainsFunc(group.Attachment.Addresses, isListed) {
			return fmt.Errorf("the DSN of shard %s leads to another shard or to a deposed primary; keep the order of the shards, and at least one of %v", group.Name, previous.Addresses)
		}
		group.Attachment.AgentHost = previous.AgentHost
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
