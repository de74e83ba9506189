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
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
)

const (
	// waitLogDelay keeps the ordinary wait for the other members out of the log.
	waitLogDelay      = 5 * time.Second
	statusTimeout     = 500 * time.Millisecond
	quorumReadTimeout = time.Second
	membershipTimeout = 5 * time.Second
)

// GetStatus returns the member's answer to a starting member.
func (m *Member) GetStatus() MemberStatus {
	status := MemberStatus{
		Name: m.controller.Name, LogEnd: m.logEnd, HasUnreadableLog: m.hasUnreadableLog, CanForceNewCluster: m.canForceNewCluster(),
		IsInitialized: fileutil.IsPresent(m.getLogPath(initializedFileName)),
	}
	if server := m.server.Load(); server != nil {
		self := server.Server.Cluster().Member(server.Server.MemberID())
		status.IsVoting = self != nil && !self.IsLearner && !m.isJoining.Load()
		// A learner never campaigns, so it does not notice the loss of its leader.
		status.HasLeader = status.IsVoting && server.Server.Leader() != 0
		status.IsLearner = !status.IsVoting
	} else {
		status.HasRecordedDisk = m.hasRecordedDisk
	}
	if m.isJoining.Load() {
		status.LogEnd = LogPosition{}
	}
	status.HasHadLeader = status.HasLeader || m.hasHadLeader.Load() || m.isJoining.Load()
	return status
}

// Start starts the member in the mode that ChooseStartMode selects, and returns when it is a voter in a cluster with a leader.
func (m *Member) Start(ctx context.Context) error {
	if err := m.startInChosenMode(ctx); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return m.invalidateDisk(err)
	}
	// etcd's own readiness is not awaited: a learner's first proposal is often dropped, and then repeated only after 5 s.
	server := m.server.Load().Server
	for !m.tryBecomeVoter(ctx, uint64(server.MemberID())) {
		select {
		case <-server.StopNotify():
			return m.invalidateDisk(errors.New("the etcd member stopped during startup; restart the controller"))
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(retryDelay):
		}
	}
	if err := m.consumeOverrideMarker(ctx); err != nil {
		return err
	}
	m.hasHadLeader.Store(true)
	m.isJoining.Store(false)
	if err := m.recordDisk(); err != nil {
		m.logger.Warn("cannot record the disk ID, so the next start will treat the disk as a possible old copy", "error", err)
	}
	return nil
}

// tryBecomeVoter reports whether the cluster lists the member as a voter. The leader
// refuses to promote a learner until it has 90% of the log.
func (m *Member) tryBecomeVoter(ctx context.Context, memberID uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumReadTimeout)
	defer cancel()
	isVoter, _ := callWithRetry(ctx, m.store, func(ctx context.Context, client *clientv3.Client) (bool, error) { // The caller tries again.
		list, err := client.MemberList(ctx)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(list.Members, func(member *etcdserverpb.Member) bool { return member.ID == memberID && !member.IsLearner }) {
			return true, nil
		}
		_, err = client.MemberPromote(ctx, memberID)
		return err == nil, err
	})
	return isVoter
}

func (m *Member) startInChosenMode(ctx context.Context) error {
	client := rpc.NewHTTPClient(m.node.Credentials)
	defer client.CloseIdleConnections()
	startTime, hasLoggedWait := time.Now(), false
	for {
		isDiskTrusted := fileutil.IsPresent(m.getNodePath(trustFileName))
		self, others := m.GetStatus(), m.fetchOtherStatuses(ctx, client)
		switch mode := ChooseStartMode(self, others, isDiskTrusted); mode {
		case StartFromDisk, StartAlone:
			if mode == StartAlone || ChooseStartMode(self, others, false) != StartFromDisk {
				if err := fileutil.WriteDurably(m.getNodePath(overrideMarkerName), []byte(mode)); err != nil {
					return err
				}
			}
			m.logger.Info("starting etcd from its disk", "mode", mode, "log_term", m.logEnd.Term, "log_index", m.logEnd.Index)
			return m.startServer(m.node.Controllers, mode)
		case StartNewCluster:
			m.logger.Info("starting a new etcd cluster")
			if err := os.RemoveAll(m.getDataDirectory()); err != nil {
				return err
			}
			return m.startServer(m.node.Controllers, mode)
		case StartAsLearner:
			err := m.joinAsLearner(ctx)
			if err == nil {
				m.logger.Info("joined etcd as a learner")
				return nil
			}
			m.logger.Warn("cannot join etcd yet", "error", err)
		case StartLater:
			if time.Since(startTime) > waitLogDelay && !hasLoggedWait {
				m.logger.Warn(m.describeWait(self, others))
				hasLoggedWait = true
			}
		}
		if err := timeutil.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}

// describeWait gives the cause of StartLater and its remedy. TrustDisk has no effect on an empty log.
func (m *Member) describeWait(self MemberStatus, others []*MemberStatus) string {
	if hasEmptyCluster(self, slices.DeleteFunc(others, func(other *MemberStatus) bool { return other == nil })) {
		return "this etcd member's disk has a cluster, but the running controllers have begun an empty one, so it waits; " +
			"restart them with their own disks, or run `pgrekey cluster restore` if those are lost"
	}
	if m.logEnd.isEmpty() {
		return "this etcd member has no usable data, so it waits until the other controllers have a quorum or all of them answer without data; " +
			"if only one controller still has its disk, restart that one once with --force-new-cluster"
	}
	return "this etcd member's disk may be an old copy, so it waits until the other controllers have a quorum or all of them answer; " +
		"if one is lost and this disk was not restored, run `pgrekey controller trust-disk` here"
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
	if _, err := m.store.getKeys(readCtx, settingsKey); err != nil {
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
	m.isJoining.Store(true)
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
	return m.startServer(members, StartAsLearner)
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
