package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// maxListedDifferenceCount is the number of differences that a parityError names.
const maxListedDifferenceCount = 16

// parityError lists the properties in which the shards of a move differ.
type parityError struct{ differences []drift.Difference }

func (e *parityError) Error() string {
	var text strings.Builder
	text.WriteString("roles, settings or objects have come to differ between the shards during the move:")
	for _, difference := range e.differences[:min(len(e.differences), maxListedDifferenceCount)] {
		fmt.Fprintf(&text, "\n  %s\n    remedy: %s", difference, difference.FormatRemedy())
	}
	if omittedCount := len(e.differences) - maxListedDifferenceCount; omittedCount > 0 {
		fmt.Fprintf(&text, "\n  and %d more differences", omittedCount)
	}
	return text.String()
}

// failRequest ends the running request. The rows stay verified.
func (e *parityError) failRequest(shardMap *shardmap.Map) {
	const remedy = "\nremove the differences and repeat the command, or run `pgrekey reshard abort --skip-verification`"
	shardMap.Move.Request.IsDone, shardMap.Move.Request.Error = true, e.Error()+remedy
}

// parityState spares the cuts of one command all work on shards that have not changed.
type parityState struct {
	requestID int64
	cache     *drift.Cache
	// settingNames only grows, because routers forget their samples.
	settingNames []string
}

// checkServers refuses a plan whose new shards could behave differently from the current ones, and completes it for attached targets.
func (w *Workflow) checkServers(ctx context.Context, state *shardmap.State, request preflight.Request, plan *preflight.Plan) (err error) {
	options := drift.NewOptions(w.Connector.GetCredentials(), state, request.Targets)
	options.SettingNames, err = w.Traffic.CollectSettingNames(ctx)
	if err != nil {
		return err
	}
	if request.Targets != nil || state.IsAttached(state.Map.Current) {
		return attach.CheckMove(ctx, w.Installation, w.Connector, state, request.Targets, plan, options)
	}
	_, err = preflight.DescribeSources(ctx, w.Connector, state, options)
	return err
}

// describeShards returns the present descriptions of shards, by layout.
func (d *driver) describeShards(ctx context.Context, shardMap *shardmap.Map, shards []string,
) (oldShards, newShards []drift.Shard, err error) {
	// Each command reads everything once, because no catalog shows a changed password or pg_hba.conf of an attached shard.
	if requestID := getRequestID(shardMap.Move); d.parity.cache == nil || d.parity.requestID != requestID {
		d.parity.requestID, d.parity.cache = requestID, drift.NewCache()
	}
	options := drift.NewOptions(d.Connector.GetCredentials(), d.Shuffle.View.GetState(), nil)
	options.SettingNames = d.parity.settingNames
	described := make([]drift.Shard, len(shards))
	err = d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		standbys := shardconn.FindStandbys(d.Connector, d.Shuffle.View.GetState(), shard)
		described[slices.Index(shards, shard)], err = d.parity.cache.DescribeShard(ctx, conn, shard, options, standbys)
		return err
	})
	for _, shard := range described {
		if shardMap.Current.HasShard(shard.Name) {
			oldShards = append(oldShards, shard)
		} else {
			newShards = append(newShards, shard)
		}
	}
	return oldShards, newShards, err
}

// checkParity returns a *parityError if one of shards, which include an old one, would treat a statement differently from another.
// A rollback or an abort needs only checkRollbackParity.
func (d *driver) checkParity(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	if command := shardMap.Move.Request.Command; command == shardmap.CommandAbort || command == shardmap.CommandRollback {
		return nil
	}
	if err := d.collectSettingNames(ctx, shardMap); err != nil {
		return err
	}
	oldShards, newShards, err := d.describeShards(ctx, shardMap, shards)
	if err != nil {
		return err
	}
	if differences := drift.CompareShards(oldShards, newShards); len(differences) > 0 {
		return &parityError{differences}
	}
	ctx, cancel := context.WithTimeout(ctx, catalogVersionTimeout)
	defer cancel()
	return d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if index := slices.IndexFunc(newShards, func(described drift.Shard) bool { return described.Name == shard }); index >= 0 {
			return drift.RecordBaseline(ctx, conn, newShards[index].Description)
		}
		return nil
	})
}

// collectSettingNames asks the routers, unless describeShards has run for the request of shardMap.
func (d *driver) collectSettingNames(ctx context.Context, shardMap *shardmap.Map) error {
	if d.parity.requestID == getRequestID(shardMap.Move) {
		return nil
	}
	names, err := d.Traffic.CollectSettingNames(ctx)
	d.parity.settingNames = slices.Compact(slices.Sorted(slices.Values(append(names, d.parity.settingNames...))))
	return err
}

// requireParity returns update if the shards of the verification pass checkParity, and else an update that fails the request.
func (d *driver) requireParity(ctx context.Context, shardMap *shardmap.Map, update func(*shardmap.Map)) (func(*shardmap.Map), error) {
	err := d.checkParity(ctx, shardMap, shardMap.Move.Verification.ListShards(shardMap))
	if difference, isParity := errors.AsType[*parityError](err); isParity {
		return difference.failRequest, nil
	}
	return update, err
}

// checkRollbackParity is checkParity for the changes that the new ones of shards have, and that a rollback would therefore lose.
func (d *driver) checkRollbackParity(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	if shardMap.Migration != nil { // The shards commit it one after another.
		return nil
	}
	oldShards, newShards, err := d.describeShards(ctx, shardMap, shards)
	if err != nil {
		return err
	}
	differences := drift.CompareShards(oldShards, newShards)
	if len(differences) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, driftCheckTimeout)
	defer cancel()
	return d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		changes, err := drift.FilterChanges(ctx, conn, shard, differences)
		if len(changes) > 0 {
			return &parityError{changes}
		}
		return err
	})
}
