package listen

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// Whoever gets a notification must see all of its transaction. So a feed holds what it receives until the reply to its next query,
// which follows the last notification of those transactions. That can be an announcement, as twophase/announcement.go describes.

const (
	// maxHeldBytes limits the notifications that a feed holds.
	maxHeldBytes = 8 << 20
	// partWaitTimeout bounds the use of a pooled connection, and partRetryDelay precedes the next.
	partWaitTimeout = 50 * time.Millisecond
	partRetryDelay  = 5 * time.Millisecond
	// partConnectTimeout bounds the waits of one attempt for a connection and for the lease.
	partConnectTimeout = time.Second
)

// heldNotifications has what a feed has received and not appended to the log.
type heldNotifications struct {
	notifications []pgproto3.NotificationResponse
	announcements []string
	byteCount     int
}

func (f *feed) holdNotification(notification pgproto3.NotificationResponse) {
	if notification.Channel == twophase.AnnouncementChannel {
		f.held.announcements = append(f.held.announcements, notification.Payload)
	} else {
		f.held.notifications = append(f.held.notifications, notification)
	}
	if f.held.byteCount += entryOverheadBytes + len(notification.Channel) + len(notification.Payload); f.held.byteCount > maxHeldBytes {
		if err := f.releaseNotifications(false); err != nil {
			f.hub.fail(fmt.Errorf("shard %s: %w", f.shard, err))
		}
	}
}

// receiveTransactions follows input on the connection, and releases the notifications that have begun to arrive.
func (f *feed) receiveTransactions() error {
	err := f.listener.ReadNotification()
	if err == nil && len(f.held.notifications) > 0 {
		_, err = f.listener.Query("SELECT 1")
	}
	if err != nil {
		return f.handleLoss(err)
	}
	return f.releaseNotifications(true)
}

// releaseNotifications appends the held notifications to the log once their transactions have committed on every shard that serves,
// and the standbys have them: a signal that ends a commit's wait for the standbys also sends its notifications.
// Without hasAllAnnouncements, it waits for every prepared transaction that includes the feed's shard.
func (f *feed) releaseNotifications(hasAllAnnouncements bool) error {
	held := f.held
	f.held = heldNotifications{}
	if len(held.notifications) == 0 {
		return nil
	}
	if err := f.listener.ConfirmByHeartbeat(f.hub.ctx); err != nil {
		return err
	}
	if len(held.announcements) > 0 || !hasAllAnnouncements {
		if err := f.waitForParts(held.announcements, hasAllAnnouncements); err != nil {
			return err
		}
	}
	for _, notification := range held.notifications {
		f.hub.appendNotification(f.shard, notification)
	}
	return nil
}

func (f *feed) waitForParts(announcements []string, hasAllAnnouncements bool) error {
	ctx, cancel := context.WithTimeout(f.hub.ctx, f.hub.service.StaleMapTimeout)
	defer cancel()
	var group errgroup.Group
	for _, shard := range listFeedShards(f.hub.service.View.GetState().Map) {
		var names []string
		for _, announcement := range announcements {
			if name := twophase.FindAnnouncedPart(announcement, shard); name != "" && hasAllAnnouncements {
				names = append(names, name)
			}
		}
		if shard != f.shard && (names != nil || !hasAllAnnouncements) {
			group.Go(func() error { return f.waitOnShard(ctx, shard, names) })
		}
	}
	return group.Wait()
}

// waitOnShard also asks a shard without a range, because the map can be stale. It skips one that is absent: a cut
// waits for that shard's prepared transactions before it gets a range.
func (f *feed) waitOnShard(ctx context.Context, shard string, names []string) error {
	sql := twophase.FormatDependencyWait(twophase.ComputeShardMask(f.shard), names, partWaitTimeout)
	for {
		err := f.runOnShard(ctx, shard, sql)
		serverError, isAnswer := errors.AsType[*pgwire.Error](err)
		isPrepared := isAnswer && serverError.TableName == twophase.DependencyErrorTable
		if err == nil || !isPrepared && !isOwner(f.hub.service.View.GetState().Map, shard) {
			return nil
		} else if timeutil.Sleep(ctx, partRetryDelay) != nil {
			return fmt.Errorf("a transaction that has notified did not commit on shard %s within %s: %w", shard, f.hub.service.StaleMapTimeout, err)
		}
	}
}

func (f *feed) runOnShard(ctx context.Context, shard, sql string) error {
	ctx, cancel := context.WithTimeout(ctx, partConnectTimeout)
	defer cancel()
	connection, err := f.hub.service.Pool.Acquire(ctx, pool.Request{Shard: shard, User: f.hub.user, IsHolder: true})
	if err != nil {
		return err
	}
	defer connection.Release()
	if _, err := connection.Query(sql); err != nil {
		return err
	}
	return connection.ConfirmLease(ctx)
}
