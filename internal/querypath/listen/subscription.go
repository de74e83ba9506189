package listen

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"

	"github.com/jackc/pgx/v5/pgproto3"
)

// inactiveOffset is the start offset of a channel that is only prepared.
const inactiveOffset = math.MaxInt64

// Backend identifies a session of a shard.
type Backend struct {
	Shard     string
	ProcessID uint32
}

// Subscription has the channels of one session. It is not safe for concurrent use.
type Subscription struct {
	hub       *hub
	processID uint32
	// ctx ends once the subscription can have missed a notification.
	ctx        context.Context
	fail       context.CancelCauseFunc
	hasPending chan struct{}
	// startOffsets has, for each channel, the lowest logEntry.offset that the subscription receives.
	startOffsets map[string]int64
	// firstPending is nil, or the entry at which the next search for a notification starts. It requires hub.mutex.
	firstPending *logEntry
}

// WatchPending returns a channel that has an element if TakeNotifications can yield one.
func (s *Subscription) WatchPending() <-chan struct{} { return s.hasPending }

// WatchFailure returns a channel that is closed once GetFailure returns an error.
func (s *Subscription) WatchFailure() <-chan struct{} { return s.ctx.Done() }

// GetFailure returns why the subscription can have missed a notification, or nil.
func (s *Subscription) GetFailure() error { return context.Cause(s.ctx) }

// CountChannels returns the number of channels.
func (s *Subscription) CountChannels() int { return len(s.startOffsets) }

// HasChannel reports whether channel has been added.
func (s *Subscription) HasChannel(channel string) bool {
	_, exists := s.startOffsets[channel]
	return exists
}

// AddChannels returns nil once the subscription receives the notifications of every later commit on channels, and of no
// earlier one. It must not have them yet. After an error, the caller must remove them.
func (s *Subscription) AddChannels(ctx context.Context, channels []string) error {
	s.registerChannels(channels, false)
	if err := s.waitForFeeds(ctx, ""); err != nil {
		return err
	}
	s.registerChannels(channels, true)
	return s.GetFailure()
}

func (s *Subscription) registerChannels(channels []string, isActive bool) {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, channel := range channels {
		if h.channels[channel] == nil {
			h.channels[channel] = map[*Subscription]bool{}
			h.markChannelChanged(channel)
		}
		if h.channels[channel][s], s.startOffsets[channel] = isActive, inactiveOffset; isActive {
			s.startOffsets[channel] = h.log.byteCount
		}
	}
}

// RemoveChannels removes the channels for which isRemoved is true, with their pending notifications.
func (s *Subscription) RemoveChannels(isRemoved func(channel string) bool) {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for channel := range s.startOffsets {
		if !isRemoved(channel) {
			continue
		}
		delete(s.startOffsets, channel)
		if delete(h.channels[channel], s); len(h.channels[channel]) == 0 {
			delete(h.channels, channel)
			h.markChannelChanged(channel)
		}
	}
}

// Close must follow ReleaseBackend of every claimed backend.
func (s *Subscription) Close() {
	s.RemoveChannels(func(string) bool { return true })
	s.fail(nil)
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	delete(s.hub.subscriptions, s)
}

// waitForFeeds waits for a probe of shard, or of all shards if it is empty.
func (s *Subscription) waitForFeeds(ctx context.Context, shard string) error {
	probes := map[string]<-chan struct{}{}
	s.hub.mutex.Lock()
	for name, f := range s.hub.feeds {
		if name == cmp.Or(shard, name) {
			probes[name] = f.requestProbe()
		}
	}
	s.hub.mutex.Unlock()
	for name, isDone := range probes {
		select {
		case <-isDone:
		case <-s.ctx.Done():
			return s.GetFailure()
		case <-ctx.Done():
			return fmt.Errorf("wait for shard %s: %w", name, context.Cause(ctx))
		}
	}
	return nil
}

// ClaimBackend gives the later notifications of backend the session's own process ID, by which its client recognizes them.
func (s *Subscription) ClaimBackend(ctx context.Context, backend Backend) {
	_ = s.waitForFeeds(ctx, backend.Shard) // GetFailure reports a failure. The wait is for those of the backend's previous holder.
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	s.hub.senders[backend] = s
}

// ReleaseBackend undoes ClaimBackend. When it returns, the committed notifications of backend are pending.
func (s *Subscription) ReleaseBackend(ctx context.Context, backend Backend) {
	_ = s.waitForFeeds(ctx, backend.Shard) // GetFailure reports a failure.
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	delete(s.hub.senders, backend)
}

// TakeNotifications yields and removes the notifications that are pending at its start.
func (s *Subscription) TakeNotifications() iter.Seq[*pgproto3.NotificationResponse] {
	return func(yield func(*pgproto3.NotificationResponse) bool) {
		s.hub.mutex.Lock()
		endOffset := s.hub.log.byteCount
		s.hub.mutex.Unlock()
		for notification := s.takeNotification(endOffset); notification != nil && yield(notification); {
			notification = s.takeNotification(endOffset)
		}
	}
}

// takeNotification returns a copy of the first pending notification before endOffset, or nil. An entry would keep all later ones alive.
func (s *Subscription) takeNotification(endOffset int64) *pgproto3.NotificationResponse {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	for s.firstPending != nil && s.firstPending.offset < endOffset {
		entry := s.firstPending
		s.firstPending = entry.next
		if startOffset, exists := s.startOffsets[entry.Channel]; !exists || entry.offset < startOffset {
			continue
		}
		notification := entry.NotificationResponse
		if entry.senderID != 0 || notification.PID == s.processID { // Only the session's own may have its ID.
			notification.PID = entry.senderID
		}
		return &notification
	}
	if s.firstPending != nil {
		sendSignal(s.hasPending)
	}
	return nil
}
