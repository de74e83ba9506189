package listen

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

var (
	errServedInGap = errors.New("it has served while the router had no connection to it")
	errStaleMap    = errors.New("the router lacks the newest map, so it cannot know which shards serve")
)

// feed receives the notifications of one shard. A routed transaction notifies only under the lock of a range that its shard owns.
// So a feed may lack a connection for as long as its shard owns no range, which the shard's fence must prove afterwards.
type feed struct {
	hub   *hub
	shard string
	// listener is nil while the feed has no connection.
	listener *pool.Listener
	// hasGap is true if a subscription has relied on the feed since it last had a connection.
	hasGap bool
	// activity is the result of the last probe.
	activity fence.Activity
	// mapConfirmationTime is when the router's map was last known to name every shard that serves.
	mapConfirmationTime time.Time
	isProbeRequested    chan struct{}
	held                heldNotifications

	// The remaining fields require hub.mutex.
	changedChannels map[string]struct{}
	// isNextProbeDone is closed at the end of the next probe that starts.
	isNextProbeDone chan struct{}
}

func newFeed(h *hub, shard string, hasGap bool) *feed {
	return &feed{
		hub: h, shard: shard, hasGap: hasGap, mapConfirmationTime: time.Now(), changedChannels: map[string]struct{}{},
		isProbeRequested: make(chan struct{}, 1), isNextProbeDone: make(chan struct{}),
	}
}

// requestProbe returns a channel that is closed once the feed listens on the hub's present
// channels, and has received the notifications of all earlier commits. It requires hub.mutex.
func (f *feed) requestProbe() <-chan struct{} {
	sendSignal(f.isProbeRequested)
	return f.isNextProbeDone
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// receiveNotifications returns nil once the shard can send no more, or the hub has failed.
func (f *feed) receiveNotifications() error {
	defer f.closeListener()
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	isFinished, err := f.runProbe(true)
	for err == nil && !isFinished {
		var hasInput <-chan struct{}
		if f.listener != nil {
			hasInput = f.listener.WatchInput()
		}
		select {
		case <-hasInput:
			err = f.receiveTransactions()
		case <-f.isProbeRequested:
			isFinished, err = f.runProbe(false)
		case <-ticker.C:
			isFinished, err = f.runProbe(true)
		case <-f.hub.ctx.Done():
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("shard %s: %w", f.shard, err)
	}
	return nil
}

func (f *feed) closeListener() {
	if f.listener != nil {
		f.listener.Close()
		f.listener = nil
	}
}

// handleLoss follows the failure of an established connection. It returns cause if the shard can have notified since the last probe.
func (f *feed) handleLoss(cause error) error {
	f.closeListener()
	if f.hasGap = true; f.activity.CanNotify || len(f.held.notifications) > 0 {
		return cause
	}
	return nil
}

// runProbe applies the changed channels, and checks that the feed has missed nothing. With mayConnect, it opens a missing connection.
func (f *feed) runProbe(mayConnect bool) (isFinished bool, err error) {
	shardMap := f.hub.service.View.GetState().Map
	isNeeded, isNew := slices.Contains(listFeedShards(shardMap), f.shard), f.listener == nil
	if !isNeeded && hasNeverServed(shardMap, f.shard) {
		return f.removeFromHub(), nil
	}
	if isNew && mayConnect {
		f.listener, _ = f.hub.service.Pool.OpenListener(f.shard, f.hub.user, f.holdNotification) // The feed then has no connection.
	}
	if f.listener == nil && !f.hasGap && isOwner(shardMap, f.shard) {
		return false, nil // No LISTEN has returned yet, so each can wait for the shard.
	}
	channelSQL, isDone := f.beginProbe(isNew)
	if f.listener != nil {
		err = f.readActivity(channelSQL, isNew)
	}
	if err == nil {
		err = f.releaseNotifications(true)
	}
	if err = cmp.Or(err, f.checkCoverage(isNeeded)); err != nil {
		return false, err
	}
	close(isDone)
	return !isNeeded && !f.activity.CanNotify && f.removeFromHub(), nil
}

// beginProbe returns the statements that apply the changed channels, or all channels if isNew.
func (f *feed) beginProbe(isNew bool) (channelSQL string, isDone chan struct{}) {
	f.hub.mutex.Lock()
	defer f.hub.mutex.Unlock()
	if delete(f.changedChannels, twophase.AnnouncementChannel); isNew && f.listener != nil {
		f.changedChannels[twophase.AnnouncementChannel] = struct{}{}
		for channel := range f.hub.channels {
			f.changedChannels[channel] = struct{}{}
		}
	}
	var statements strings.Builder
	for channel := range f.changedChannels {
		if f.hub.channels[channel] == nil && channel != twophase.AnnouncementChannel {
			statements.WriteString("UN")
		}
		statements.WriteString("LISTEN " + sqltext.QuoteIdentifier(channel) + ";")
	}
	clear(f.changedChannels)
	isDone, f.isNextProbeDone = f.isNextProbeDone, make(chan struct{})
	if statements.Len() == 0 {
		return "", isDone
	}
	return "BEGIN;" + statements.String() + "COMMIT;", isDone
}

// readActivity reads the fence after channelSQL has taken effect.
func (f *feed) readActivity(channelSQL string, isNew bool) error {
	values, err := f.listener.Query(channelSQL + fence.ActivitySQL)
	if err != nil {
		return f.handleLoss(err)
	}
	activity, err := fence.ParseActivity(values)
	if err != nil {
		return err
	}
	if isNew && f.hasGap && !activity.WasIdleSince(f.activity) {
		return errServedInGap
	}
	if f.activity, f.hasGap = activity, false; activity.CanNotify {
		return f.listener.RequireLease(f.hub.ctx) // A deposed primary still answers.
	}
	return nil
}

// checkCoverage returns an error if a shard can serve unnoticed. isNeeded is false if this one has left the map.
func (f *feed) checkCoverage(isNeeded bool) error {
	shardMap := f.hub.service.View.GetState().Map
	isMapConfirmed := f.activity.LastEpoch <= shardMap.Epoch
	if f.listener == nil {
		if f.hasGap = true; !isNeeded || isOwner(shardMap, f.shard) {
			return errServedInGap
		}
		isMapConfirmed = shardMap.Move.GetCut() == nil // No other shard's fence shows the decision of a cut.
	}
	if isMapConfirmed {
		f.mapConfirmationTime = time.Now()
	} else if time.Since(f.mapConfirmationTime) > f.hub.service.StaleMapTimeout {
		return errStaleMap
	}
	return nil
}

// removeFromHub returns true.
func (f *feed) removeFromHub() bool {
	f.hub.mutex.Lock()
	defer f.hub.mutex.Unlock()
	delete(f.hub.feeds, f.shard)
	close(f.isNextProbeDone)
	return true
}

func isOwner(shardMap *shardmap.Map, shard string) bool {
	if shardMap.Move.IsFencedByRange() {
		return shardMap.FindLayout(shard) != nil && shardMap.Move.GetOwnedRanges(shard).CountRanges() > 0
	}
	return shardMap.GetServingLayout().HasShard(shard)
}

func hasNeverServed(shardMap *shardmap.Map, shard string) bool {
	return slices.ContainsFunc([]*shardmap.Move{shardMap.Move, shardMap.LastMove}, func(move *shardmap.Move) bool {
		return move != nil && move.Target.HasShard(shard) && move.GetAssignedRanges(shard).Intersect(move.EverMoved).CountRanges() == 0
	})
}
