package workflow

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/consumer"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// The timeouts in which servers must list their slots.
const (
	slotReadTimeout        = 10 * time.Second
	standbySlotReadTimeout = time.Second
	// requestSlotReadTimeout is shorter than a client's timeout for SubmitRequest.
	requestSlotReadTimeout = 2500 * time.Millisecond
)

// readConsumerSlots returns the slots on the servers of shards that answer. It has no key for a shard whose primary does not.
func (w *Workflow) readConsumerSlots(ctx context.Context, state *shardmap.State, shards []string) consumer.SlotsByLocation {
	ctx, cancel := context.WithTimeout(ctx, slotReadTimeout)
	defer cancel()
	return fanout.CollectResults(shards, func(shard string) (slots []consumer.Slot, err error) {
		group, err := state.FindGroup(shard)
		if err != nil {
			return nil, err
		}
		connector, addresses := shardconn.BuildGroupConnector(w.Connector, state.Map, group), state.ListServerAddresses(group)
		ctx, cancel := w.Shuffle.View.BindToPrimary(ctx, group)
		defer cancel()
		if slots, err = consumer.ReadSlots(ctx, connector.BuildConfig(addresses[0], state.Map.Database)); err != nil {
			return nil, err
		}
		ctx, cancelStandbys := context.WithTimeout(ctx, standbySlotReadTimeout)
		defer cancelStandbys()
		for _, standbySlots := range fanout.CollectResults(addresses[1:], func(address string) ([]consumer.Slot, error) {
			return consumer.ReadSlots(ctx, connector.BuildConfig(address, state.Map.Database))
		}) {
			slots = append(slots, standbySlots...)
		}
		return slots, nil
	})
}

// readLayoutSlots is readConsumerSlots for both layouts of the move of shardMap.
func (w *Workflow) readLayoutSlots(ctx context.Context, shardMap *shardmap.Map) (oldSlots, newSlots consumer.SlotsByLocation) {
	oldSlots, newSlots = consumer.SlotsByLocation{}, consumer.SlotsByLocation{}
	shards := shardMap.ListMoveShards()
	for shard, slots := range w.readConsumerSlots(ctx, w.Shuffle.View.GetState(), shards) {
		if shardMap.Current.HasShard(shard) {
			oldSlots[shard] = slots
		} else {
			newSlots[shard] = slots
		}
	}
	return oldSlots, newSlots
}

// checkRequestConsumers refuses a rollback, an abort or a retirement before it replaces the running request.
// These commands are the remedy for a lost shard, so they skip the shards that do not answer.
func (w *Workflow) checkRequestConsumers(ctx context.Context, request *shardmap.Request) error {
	shardMap := w.Shuffle.View.GetState().Map
	if shardMap == nil || shardMap.Move == nil || isEnding(shardMap.Move) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestSlotReadTimeout)
	defer cancel()
	var owners, receivers consumer.SlotsByLocation
	switch command := request.Command; {
	case command == shardmap.CommandRetire:
		owners, receivers = w.readLayoutSlots(ctx, shardMap)
	case command == shardmap.CommandAbort, command == shardmap.CommandRollback && shardMap.Move.HasMovedRanges():
		receivers, owners = w.readLayoutSlots(ctx, shardMap)
	}
	disruptions := consumer.FindEndedFeeds(owners, receivers)
	if request.Command == shardmap.CommandRetire {
		servingSources := shardMap.Move.Target.ListServingSources()
		disruptions = append(disruptions, owners.ListDisruptions(func(shard string, slot consumer.Slot) string {
			if !slices.Contains(servingSources, shard) || slot.Plugin == "pgoutput" && !slot.IncludesOrigins {
				return ""
			}
			return "can report the rows that have moved as deleted; make its consumer skip the changes that have an origin"
		})...)
	}
	if request.Command != shardmap.CommandRetire && shardMap.Move.HasMovedRanges() {
		disruptions = append(disruptions, consumer.FindDuplicatedFeeds(receivers, owners)...)
	}
	if err := consumer.CheckDisruptions(disruptions, strings.Split(request.IgnoredSlots, ",")); err != nil {
		return RefusedError{err}
	}
	return nil
}

// requireConsumers checks the consumers once for each cutover. A cutover can be requested before the new shards exist.
func requireConsumers(next step) step {
	return func(d *driver, ctx context.Context, shardMap *shardmap.Map) error {
		move := shardMap.Move
		if _, pendingCount := cutover.ListPendingRanges(move, move.Request, false); pendingCount == 0 || d.consumerRequestID == move.Request.ID {
			return next(d, ctx, shardMap)
		}
		oldSlots, newSlots := d.readLayoutSlots(ctx, shardMap)
		disruptions := slices.Concat(consumer.FindEndedFeeds(oldSlots, newSlots), consumer.FindDuplicatedFeeds(newSlots, oldSlots))
		if err := consumer.CheckDisruptions(disruptions, strings.Split(move.Request.IgnoredSlots, ",")); err != nil {
			return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
				newest.Move.Request.IsDone, newest.Move.Request.Error = true, err.Error()
			})
		}
		// The first verification waits for every shard, and the first cut for every old one. No cut waits for another new shard.
		if move.EverMoved.CountRanges() > 0 ||
			len(oldSlots) == len(shardMap.ListSources()) && (move.IsVerified || len(newSlots) == len(move.Target.Shards)) {
			d.consumerRequestID = move.Request.ID
		}
		return next(d, ctx, shardMap)
	}
}

// checkDeletedConsumers refuses to delete the managed ones of shards while they have a slot.
func (w *Workflow) checkDeletedConsumers(ctx context.Context, state *shardmap.State, shards, ignoredSlots []string) error {
	managed := slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return state.Groups[shard].Attachment != nil })
	disruptions := w.readConsumerSlots(ctx, state, managed).ListDisruptions(func(string, consumer.Slot) string {
		return "would be deleted with its unread changes; let its consumer read them, and drop it"
	})
	if err := consumer.CheckDisruptions(disruptions, ignoredSlots); err != nil {
		return RefusedError{err}
	}
	return nil
}
