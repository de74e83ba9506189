package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/rpc"
)

const (
	// startOrderTimeout is how long a member with a log waits for the others before it uses that log.
	startOrderTimeout = 5 * time.Second
	statusTimeout     = 500 * time.Millisecond
	quorumReadTimeout = time.Second
	membershipTimeout = 5 * time.Second
)

// GetStatus returns the member's answer to a starting member.
func (m *Member) GetStatus() MemberStatus {
	status := MemberStatus{Name: m.controller.Name, LogEnd: m.logEnd}
	if server := m.server.Load(); server != nil {
		self := server.Server.Cluster().Member(server.Server.MemberID())
		status.IsVoting, status.HasLeader = self != nil && !self.IsLearner, server.Server.Leader() != 0
	}
	status.HasHadLeader = status.HasLeader || m.hasHadLeader.Load()
	return status
}

// Start starts the member in the mode that ChooseStartMode selects, and returns when it is a voter in a cluster with a leader.
func (m *Member) Start(ctx context.Context) error {
	if err := m.startInChosenMode(ctx); err != nil {
		return err
	}
	server := m.server.Load().Server
	select {
	case <-server.ReadyNotify():
	case <-server.StopNotify():
		return errors.New("the etcd member stopped during startup; restart the controller")
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	m.hasHadLeader.Store(true)
	_, err := callWithRetry(ctx, m.store, func(ctx context.Context, client *clientv3.Client) (*clientv3.MemberPromoteResponse, error) {
		if m.GetStatus().IsVoting {
			return nil, nil //nolint:nilnil // The response is unused.
		}
		return client.MemberPromote(ctx, uint64(server.MemberID())) // It fails until the learner has caught up.
	})
	return err
}

func (m *Member) startInChosenMode(ctx context.Context) error {
	client := rpc.NewHTTPClient(m.node.Credentials)
	defer client.CloseIdleConnections()
	startTime, hasLoggedWait := time.Now(), false
	// logEnd is what is on disk now. A failed attempt to join may have discarded the log.
	for self := m.GetStatus(); ; {
		hasTimedOut := time.Since(startTime) > startOrderTimeout
		switch ChooseStartMode(self, m.fetchOtherStatuses(ctx, client), hasTimedOut) {
		case StartFromDisk:
			m.logger.Info("starting etcd from its disk", "log_term", m.logEnd.Term, "log_index", m.logEnd.Index)
			return m.startServer(m.node.Controllers, embed.ClusterStateFlagExisting)
		case StartNewCluster:
			m.logger.Info("starting a new etcd cluster")
			if err := os.RemoveAll(m.getDataDirectory()); err != nil {
				return err
			}
			return m.startServer(m.node.Controllers, embed.ClusterStateFlagNew)
		case StartAsLearner:
			err := m.joinAsLearner(ctx)
			if err == nil {
				m.logger.Info("joined etcd as a learner")
				return nil
			}
			m.logger.Warn("cannot join etcd yet", "error", err)
			self.LogEnd, _ = readLogEnd(m.getDataDirectory()) // An unreadable log counts as empty.
		case StartLater:
			if hasTimedOut && !hasLoggedWait {
				m.logger.Warn("this etcd member has no data; it waits for a majority of the other controllers or, in a new cluster, for all of them")
				hasLoggedWait = true
			}
		}
		if err := sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}

func (m *Member) fetchOtherStatuses(ctx context.Context, client *http.Client) []*MemberStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(m.node.Controllers), func(other config.Controller) bool { return other == m.controller })
	statuses := make([]*MemberStatus, len(others))
	var group sync.WaitGroup
	for index, other := range others {
		group.Go(func() {
			statuses[index], _ = rpc.FetchJSON[MemberStatus](ctx, client, other.FormatAPIAddress(), MemberStatusPath) // nil means no answer.
		})
	}
	group.Wait()
	return statuses
}

// joinAsLearner replaces this controller's member with a new, empty one.
func (m *Member) joinAsLearner(ctx context.Context) error {
	// A leader that has lost its quorum would log the removal and commit it when this member returns.
	readCtx, cancelRead := context.WithTimeout(ctx, quorumReadTimeout)
	defer cancelRead()
	if _, err := m.store.get(readCtx, settingsKey); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	client := m.store.clients[m.store.chooseClientIndex()]
	list, err := client.MemberList(ctx)
	if err != nil {
		return fmt.Errorf("list members: %w", err)
	}
	if previous := findMember(list.Members, m.controller); previous != nil {
		if _, err := client.MemberRemove(ctx, previous.ID); err != nil {
			return fmt.Errorf("remove the previous member: %w", err)
		}
	}
	if err := os.RemoveAll(m.getDataDirectory()); err != nil {
		return err
	}
	added, err := client.MemberAddAsLearner(ctx, []string{formatPeerURL(m.controller)})
	if err != nil {
		return fmt.Errorf("add the learner: %w", err)
	}
	members := slices.DeleteFunc(slices.Clone(m.node.Controllers), func(controller config.Controller) bool {
		return findMember(added.Members, controller) == nil
	})
	return m.startServer(members, embed.ClusterStateFlagExisting)
}

func findMember(members []*etcdserverpb.Member, controller config.Controller) *etcdserverpb.Member {
	for _, member := range members {
		if member.Name == controller.Name || slices.Contains(member.PeerURLs, formatPeerURL(controller)) {
			return member
		}
	}
	return nil
}

// readLogEnd returns the position of the last entry in an etcd data directory, or zero if it has none.
func readLogEnd(dataDirectory string) (LogPosition, error) {
	directory := datadir.ToWALDir(dataDirectory)
	if !wal.Exist(directory) {
		return LogPosition{}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil || len(snapshots) == 0 {
		return LogPosition{}, err
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
	if err != nil {
		return LogPosition{}, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if err != nil {
		return LogPosition{}, err
	}
	if len(entries) == 0 {
		return LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, nil
	}
	last := entries[len(entries)-1]
	return LogPosition{Term: last.GetTerm(), Index: last.GetIndex()}, nil
}
