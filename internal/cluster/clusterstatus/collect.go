package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	reportTimeout = 2 * time.Second
	// stragglerTimeout is the wait for the remaining nodes after a majority has answered.
	stragglerTimeout = 300 * time.Millisecond
)

// CollectStatus returns the status of the cluster. A node that does not answer has pid 0. If
// cluster is not nil, its agents supply the topology while no controller answers.
func CollectStatus(ctx context.Context, client *config.Client, cluster *config.Cluster) (*Status, error) {
	httpClient := rpc.NewHTTPClient(client.Credentials)
	defer httpClient.CloseIdleConnections()
	controllerReports, err := fetchReports(ctx, client.Endpoints, func(ctx context.Context, address string) (*NodeReport, error) {
		return rpc.FetchJSON[NodeReport](ctx, httpClient, address, ControllerReportPath)
	})
	var agentAddresses []string
	if len(controllerReports) > 0 {
		cluster = &config.Cluster{Controllers: controllerReports[0].Controllers, Routers: controllerReports[0].Routers}
		for _, host := range findNewestTopology(controllerReports).Hosts {
			agentAddresses = append(agentAddresses, host.FormatAgentAddress())
		}
	} else if cluster != nil {
		for _, host := range cluster.Hosts {
			agentAddresses = append(agentAddresses, (*shardmap.Host)(&host).FormatAgentAddress())
		}
	}
	dialer := rpc.NewDialer(client.Credentials)
	defer dialer.Close()
	agentReports, _ := fetchReports(ctx, agentAddresses, func(ctx context.Context, address string) (*NodeReport, error) {
		// The status shows who is missing.
		connection, err := dialer.GetConnection(address)
		if err != nil {
			return nil, err
		}
		return FetchAgentReport(ctx, connection)
	})
	reports := slices.Concat(controllerReports, agentReports)
	if len(reports) == 0 {
		return nil, fmt.Errorf("no controller answered; check that the cluster is running: %w", err)
	}
	return buildStatus(cluster, client.Credentials, reports), nil
}

// fetchReports returns the reports of the addresses that answer in time, and the errors of the others.
func fetchReports(ctx context.Context, addresses []string, fetch func(context.Context, string) (*NodeReport, error),
) (reports []*NodeReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	type result struct {
		report *NodeReport
		err    error
	}
	results := make(chan result)
	for _, address := range addresses {
		go func() {
			report, err := fetch(ctx, address)
			results <- result{report, err}
		}()
	}
	for range addresses {
		next := <-results
		if next.err != nil {
			err = errors.Join(err, next.err)
			continue
		}
		if reports = append(reports, next.report); len(reports) == len(addresses)/2+1 {
			time.AfterFunc(stragglerTimeout, cancel)
		}
	}
	return reports, err
}

// findNewestTopology returns the topology of the node whose view is the most recent.
func findNewestTopology(reports []*NodeReport) Topology {
	sumTerms := func(report *NodeReport) (sum int64) {
		for _, group := range report.Topology.Groups {
			sum += group.Term
		}
		return sum
	}
	return slices.MaxFunc(reports, func(a, b *NodeReport) int {
		return cmp.Or(cmp.Compare(a.Topology.Epoch, b.Topology.Epoch), cmp.Compare(sumTerms(a), sumTerms(b)))
	}).Topology
}
