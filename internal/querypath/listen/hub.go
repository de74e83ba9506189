// Package listen delivers the notifications of all shards to the sessions of a router that have run LISTEN.
//
// The listening sessions of one role share a hub, which has one feed, and so one connection, for each shard that
// can serve. A hub that cannot prove that it has received every notification fails, and so do all its
// subscriptions. Without a subscription there is no hub. See journal/decisions/listen-and-notify.md.
package listen

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

const (
	// probeInterval is the time between two checks of a feed's connection, and between two attempts to open it.
	probeInterval = time.Second
	// unusedHubTimeout keeps clients that listen briefly from opening all connections each time.
	unusedHubTimeout = 10 * time.Second
)

var (
	errUnusedHub  = errors.New("no session listens")
	errDetached   = errors.New("the cluster's shards are detached")
	errMissedMove = errors.New("the router has learned of a move too late")
)

// Service has the hubs of a router. It is safe for concurrent use.
type Service struct {
	// Ctx ends all hubs.
	Ctx  context.Context
	Pool *pool.Pool
	View *shardmap.View
	// StaleMapTimeout limits the time for which the map in View can lack a cut that a shard has seen,
	// and for which a part of a transaction that has notified can stay prepared.
	StaleMapTimeout time.Duration

	mutex sync.Mutex
	hubs  map[string]*hub
}

// hub has the feeds and the subscriptions of one role.
type hub struct {
	service *Service
	user    string
	// ctx ends with the cause of the hub's failure.
	ctx  context.Context
	fail context.CancelCauseFunc
	// coveredLayoutID is the highest Layout.ID whose shards have got feeds or will never serve.
	coveredLayoutID int

	// mutex guards the remaining fields, and the shared ones of each feed and Subscription.
	mutex         sync.Mutex
	feeds         map[string]*feed
	subscriptions map[*Subscription]struct{}
	// channels has, for each channel that the feeds listen on, whether each subscription receives it yet.
	channels map[string]map[*Subscription]bool
	// senders has the backends that a listening session holds and can have notified on.
	senders map[Backend]*Subscription
	log     notificationLog
}

// Subscribe returns a subscription without channels for a session of user, whose client knows it as processID.
func (s *Service) Subscribe(user string, processID uint32) *Subscription {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h := s.hubs[user]
	if h == nil || h.ctx.Err() != nil {
		h = s.startHub(user)
	}
	subscription := &Subscription{hub: h, processID: processID, startOffsets: map[string]int64{}, hasPending: make(chan struct{}, 1)}
	subscription.ctx, subscription.fail = context.WithCancelCause(h.ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscriptions[subscription] = struct{}{}
	return subscription
}

// startHub requires mutex.
func (s *Service) startHub(user string) *hub {
	h := &hub{
		service: s, user: user, feeds: map[string]*feed{}, subscriptions: map[*Subscription]struct{}{},
		channels: map[string]map[*Subscription]bool{}, senders: map[Backend]*Subscription{},
	}
	h.ctx, h.fail = context.WithCancelCause(s.Ctx)
	shardMap := s.View.GetState().Map
	if h.coveredLayoutID = shardMap.LastLayoutID; isBeforeFence(shardMap.Move) {
		h.coveredLayoutID--
	}
	h.updateFeeds(shardMap, false)
	h.startTask(h.followMap)
	if s.hubs == nil {
		s.hubs = map[string]*hub{}
	}
	s.hubs[user] = h
	return h
}

// startTask calls run in a goroutine. An error or a panic fails the hub.
func (h *hub) startTask(run func() error) {
	go func() {
		if err := recovery.Call(run); err != nil {
			h.fail(err)
		}
	}()
}

func isBeforeFence(move *shardmap.Move) bool {
	return move != nil && (move.Phase == shardmap.PhaseProvisioning || move.Phase == shardmap.PhasePreparing)
}

// listFeedShards returns the shards that serve, or that a cut can open.
func listFeedShards(shardMap *shardmap.Map) []string {
	if shardMap.Move.IsFencedByRange() {
		return slices.Concat(shardMap.Current.Shards, shardMap.Move.Target.Shards)
	}
	return shardMap.GetServingLayout().Shards
}

// followMap gives each shard a feed, until the hub has failed or is unused.
func (h *hub) followMap() error {
	ticker := time.NewTicker(unusedHubTimeout)
	defer ticker.Stop()
	for {
		state, replaced := h.service.View.WatchState()
		if err := h.checkMap(state.Map); err != nil {
			return err
		}
		h.updateFeeds(state.Map, true)
		select {
		case <-replaced:
		case <-ticker.C:
			h.closeIfUnused()
		case <-h.ctx.Done():
			return nil
		}
	}
}

func (h *hub) closeIfUnused() {
	h.service.mutex.Lock() // Subscribe must not join the hub meanwhile.
	defer h.service.mutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.subscriptions) == 0 {
		h.fail(errUnusedHub)
	}
}

// checkMap returns an error if shards have served that had no feed. The view can skip any number of maps, and so a whole move.
func (h *hub) checkMap(shardMap *shardmap.Map) error {
	move := cmp.Or(shardMap.Move, shardMap.LastMove)
	switch {
	case shardMap.IsDetached:
		return errDetached
	case shardMap.LastLayoutID <= h.coveredLayoutID:
	case shardMap.LastLayoutID > h.coveredLayoutID+1, move == nil, !move.IsFencedByRange() && move.EverMoved.CountRanges() > 0:
		return errMissedMove
	case !isBeforeFence(move):
		h.coveredLayoutID++
	}
	return nil
}

// updateFeeds starts the missing feeds. hasGap is their feed.hasGap.
func (h *hub) updateFeeds(shardMap *shardmap.Map, hasGap bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isNeeded := map[string]bool{}
	for _, shard := range listFeedShards(shardMap) {
		if isNeeded[shard] = true; h.feeds[shard] == nil {
			h.feeds[shard] = newFeed(h, shard, hasGap)
			h.startTask(h.feeds[shard].receiveNotifications)
		}
	}
	for shard, f := range h.feeds {
		if !isNeeded[shard] {
			f.requestProbe() // The feed must end before its shard is deleted.
		}
	}
}

// markChannelChanged makes each feed run LISTEN or UNLISTEN in its next probe. It requires mutex.
func (h *hub) markChannelChanged(channel string) {
	for _, f := range h.feeds {
		f.changedChannels[channel] = struct{}{}
	}
}
