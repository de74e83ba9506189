package router

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/listen"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// resubscribeDelay follows a failed first LISTEN of a session. Each attempt can open a connection to every shard.
const resubscribeDelay = 250 * time.Millisecond

var errTooManyChannels = pgwire.NewError(codeLimitExceeded, "a session can listen on at most %d channels", maxNamedObjectCount).
	AddHint("Use fewer channels, and put the distinction into the payload.")

// channelCommand is a LISTEN or UNLISTEN. The channel of UNLISTEN * is empty.
type channelCommand struct {
	channel        string
	isListen       bool
	savepointDepth int
}

// sessionListener has the channels of a session. As in PostgreSQL, LISTEN and
// UNLISTEN take effect at the commit, and the client gets notifications only between transactions.
type sessionListener struct {
	client *clientConn
	shards *shardConnector
	// processID is that of the session, once it is registered.
	processID *uint32
	// subscription is nil unless the session has a channel.
	subscription *listen.Subscription
	// commands has those of the open transaction.
	commands []channelCommand
	// addedChannels has the channels that prepareCommit has added, until the commit has succeeded.
	addedChannels map[string]bool
}

// queueCommand runs a LISTEN or UNLISTEN.
func (l *sessionListener) queueCommand(kind sqlroute.Kind, channel string) error {
	if len(l.commands) >= 2*maxNamedObjectCount {
		return errTooManyChannels
	}
	l.commands = append(l.commands, channelCommand{channel, kind == sqlroute.KindListen, l.shards.transaction.CountSavepoints()})
	return nil
}

// limitDepth follows a RELEASE that leaves savepointDepth savepoints.
func (l *sessionListener) limitDepth(savepointDepth int) {
	for index := range l.commands {
		l.commands[index].savepointDepth = min(l.commands[index].savepointDepth, savepointDepth)
	}
}

// discardFromDepth follows a ROLLBACK TO that leaves savepointDepth savepoints.
func (l *sessionListener) discardFromDepth(savepointDepth int) {
	l.commands = slices.DeleteFunc(l.commands, func(command channelCommand) bool { return command.savepointDepth >= savepointDepth })
}

// resolveCommands returns whether the session listens on each named channel after the commit, and whether it loses all others.
func (l *sessionListener) resolveCommands() (isListened map[string]bool, removesOthers bool) {
	isListened = map[string]bool{}
	for _, command := range l.commands {
		if isListened[command.channel] = command.isListen; command.channel == "" {
			clear(isListened)
			removesOthers = true
		}
	}
	return isListened, removesOthers
}

// prepareCommit adds the new channels before the commit, so that the session gets the notifications of its own transaction.
func (l *sessionListener) prepareCommit() error {
	if len(l.commands) == 0 {
		return nil
	}
	l.addedChannels, _ = l.resolveCommands()
	maps.DeleteFunc(l.addedChannels, func(channel string, isListened bool) bool {
		return !isListened || l.subscription != nil && l.subscription.HasChannel(channel)
	})
	if len(l.addedChannels) == 0 {
		return nil
	}
	if err := l.addChannels(slices.Collect(maps.Keys(l.addedChannels))); err != nil {
		return err
	}
	for _, p := range l.shards.transaction.Pinned {
		l.claimBackend(p)
	}
	return nil
}

func (l *sessionListener) addChannels(channels []string) error {
	r, requestCtx := l.shards.router, l.shards.request.ctx
	ctx, cancel := context.WithTimeout(requestCtx, r.HoldTimeout)
	defer cancel()
	for isFirst := l.subscription == nil; ; l.closeSubscription() {
		if isFirst {
			l.subscription = r.listenService.Subscribe(l.shards.user, *l.processID)
		}
		if l.subscription.CountChannels()+len(channels) > maxNamedObjectCount {
			return errTooManyChannels
		}
		switch err := l.subscription.AddChannels(ctx, channels); {
		case err == nil:
			return nil
		case isFirst && timeutil.Sleep(ctx, resubscribeDelay) == nil:
		case requestCtx.Err() != nil:
			return context.Cause(requestCtx)
		default:
			return newRetryableError("could not listen on every shard: %v", err)
		}
	}
}

// confirmCommit follows a successful commit.
func (l *sessionListener) confirmCommit() {
	if l.addedChannels = nil; len(l.commands) == 0 || l.subscription == nil {
		return
	}
	isListened, removesOthers := l.resolveCommands()
	l.subscription.RemoveChannels(func(channel string) bool {
		isKept, isNamed := isListened[channel]
		return !isKept && (isNamed || removesOthers)
	})
}

// endTransaction follows every transaction, after the release of its participants.
func (l *sessionListener) endTransaction() {
	if l.subscription != nil && len(l.commands) > 0 {
		l.subscription.RemoveChannels(func(channel string) bool { return l.addedChannels[channel] })
		if l.subscription.CountChannels() == 0 {
			l.closeSubscription()
		}
	}
	l.commands, l.addedChannels = nil, nil
}

func (l *sessionListener) closeSubscription() {
	if l.subscription != nil {
		l.subscription.Close()
		l.subscription = nil
	}
}

// claimBackend makes a listening session recognize the notifications that it sends on p, and get them before its next ReadyForQuery.
func (l *sessionListener) claimBackend(p *participant) {
	if l.subscription == nil || p.releaseClaim != nil || !p.notifiesDirectly && !p.queuesNotifications {
		return
	}
	ctx, subscription := l.shards.request.routerCtx, l.subscription
	backend := listen.Backend{Shard: p.shard, ProcessID: p.connection.GetBackendPID()}
	subscription.ClaimBackend(ctx, backend)
	p.releaseClaim = func() { subscription.ReleaseBackend(ctx, backend) }
}

// isReceiving reports whether the client may get notifications now, if no request is running.
func (l *sessionListener) isReceiving() bool {
	return l.subscription != nil && !l.shards.transaction.IsExplicit
}

// appendNotifications adds the pending notifications to the output. It requires isReceiving.
func (l *sessionListener) appendNotifications() error {
	for notification := range l.subscription.TakeNotifications() {
		if l.client.sendMessage(notification); len(l.client.output) > flushThresholdBytes {
			if err := l.client.flushOutput(); err != nil {
				return err
			}
		}
	}
	return nil
}

// relayUntilRequest sends notifications until the client's next message begins, if isReceiving. An error must end the session.
func (l *sessionListener) relayUntilRequest() error {
	if !l.isReceiving() {
		return nil
	}
	hasRequest := make(chan struct{})
	go func() {
		defer close(hasRequest)
		_, _ = l.client.reader.PeekType() // The next read reports an error again.
	}()
	for {
		failure := l.subscription.GetFailure() // The client still gets the notifications that precede it.
		if err := l.appendNotifications(); err != nil {
			return err
		} else if failure != nil {
			return pgwire.NewError(codeAdminShutdown, "terminating connection because it can have missed notifications: %v", failure).
				AddHint("Connect again, repeat LISTEN, and then read the current state from the tables.")
		} else if err := l.client.flushOutput(); err != nil {
			return err
		}
		select {
		case <-hasRequest:
			return nil
		case <-l.subscription.WatchPending():
		case <-l.subscription.WatchFailure():
		}
	}
}
