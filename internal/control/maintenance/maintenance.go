// Package maintenance runs planned changes of managed shards: switchovers, restarts and the replacement of a host.
//
// Each step is a change of a replica group that its agents complete by themselves.
// So an operation can be interrupted at any point, and repeated.
package maintenance

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// Each poll reads the whole state from etcd, so a long wait, as for the copy of a replica, polls less often.
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = time.Second
	reportTimeout   = 2 * time.Second
	// waitReportDelay keeps ordinary waits out of the progress.
	waitReportDelay = 5 * time.Second
	// concurrentShardCount is the number of shards that an operation works on at once.
	concurrentShardCount = 8
)

// Operator runs operations on one cluster.
type Operator struct {
	Store     *etcdstore.Store
	View      *shardmap.View
	Connector *postgres.Connector
	Dialer    *rpc.Dialer
	// Progress receives a line for each finished step and each long wait.
	Progress io.Writer
	// ReadyTimeout limits each wait for the replicas and slots of a shard, except for the copy of a new replica.
	ReadyTimeout time.Duration
	// IsForced is shardmap.Switchover.IsForced, for the last attempt.
	IsForced bool
	// AllowsRecopy permits a switchover that loses the slot of a move.
	AllowsRecopy bool
	// IgnoredSlots names the slots of logical consumers that an operation may lose.
	IgnoredSlots []string

	// switchoverMutex holds one shard at a time, so that a transaction on two of them can finish.
	switchoverMutex sync.Mutex
	// placementMutex keeps two new replicas from getting one port.
	placementMutex sync.Mutex
	progressMutex  sync.Mutex
}

func (o *Operator) reportProgress(format string, arguments ...any) {
	o.progressMutex.Lock()
	defer o.progressMutex.Unlock()
	fmt.Fprintf(o.Progress, format+"\n", arguments...)
}

// listShards returns the managed shards that isSelected accepts, in order.
func (o *Operator) listShards(isSelected func(*shardmap.Group) bool) []string {
	groups := o.View.GetState().Groups
	return slices.DeleteFunc(slices.Sorted(maps.Keys(groups)), func(name string) bool {
		return groups[name].Attachment != nil || !isSelected(groups[name])
	})
}

// runOnShards starts no further shard after a failure, but lets the started ones finish.
func runOnShards(shards []string, run func(shard string) error) error {
	tasks, failed := errgroup.WithContext(context.Background())
	tasks.SetLimit(concurrentShardCount)
	for _, shard := range shards {
		tasks.Go(func() error {
			if failed.Err() != nil {
				return nil //nolint:nilerr // Wait returns the first failure.
			}
			if err := run(shard); err != nil {
				return fmt.Errorf("shard %s: %w", shard, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (o *Operator) checkHost(host string) error {
	if hosts := o.View.GetState().Hosts; hosts[host] == nil {
		return fmt.Errorf("the cluster has no host %q; its hosts are %v", host, slices.Sorted(maps.Keys(hosts)))
	}
	return nil
}

// loadGroup is a linearizable read, which also brings View up to date.
func (o *Operator) loadGroup(ctx context.Context, shard string) (*shardmap.Group, error) {
	state, err := o.Store.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	return state.FindGroup(shard)
}

func (o *Operator) fetchReport(ctx context.Context, host string) (*clusterstatus.NodeReport, error) {
	if err := o.checkHost(host); err != nil {
		return nil, err
	}
	connection, err := o.Dialer.GetConnection(o.View.GetState().Hosts[host].FormatAgentAddress())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report, err := clusterstatus.FetchAgentReport(ctx, connection)
	if err != nil {
		return nil, fmt.Errorf("the agent of host %s does not answer: %w", host, err)
	}
	return report, nil
}

// checkReady returns nil if group has a primary, no restart is pending, and every replica is ready in its term.
func (o *Operator) checkReady(ctx context.Context, group *shardmap.Group) error {
	if !group.HasPrimary() {
		return errNoPrimary
	}
	for index, replica := range group.Replicas {
		report, err := o.fetchReport(ctx, replica.Host)
		if err != nil {
			return err
		}
		known, instance := report.Topology.Groups[group.Name], report.Replicas[group.Name]
		if known == nil || known.Term != group.Term || !instance.IsReady || group.RestartIndex != nil && *group.RestartIndex == index {
			return fmt.Errorf("its replica on host %s is not ready; see `pgrekey cluster status`", replica.Host)
		}
	}
	return nil
}

// waitForGroup returns the first version of the shard's group for which check returns nil. A timeout of 0 is unlimited.
func (o *Operator) waitForGroup(ctx context.Context, shard string, timeout time.Duration,
	check func(context.Context, *shardmap.Group) error,
) (*shardmap.Group, error) {
	for startTime, reportedReason := time.Now(), ""; ; {
		group, err := o.loadGroup(ctx, shard)
		if err != nil {
			return nil, err
		}
		if err = check(ctx, group); err == nil {
			return group, nil
		}
		if waited := time.Since(startTime); timeout > 0 && waited > timeout {
			return nil, fmt.Errorf("timed out after %s: %w", timeout, err)
		} else if waited > waitReportDelay && err.Error() != reportedReason && ctx.Err() == nil {
			reportedReason = err.Error()
			o.reportProgress("%s: waiting: %s", shard, reportedReason)
		}
		if err := timeutil.Sleep(ctx, min(max(time.Since(startTime)/10, minPollInterval), maxPollInterval)); err != nil {
			return nil, err
		}
	}
}
