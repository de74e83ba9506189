package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/healthprobe"
)

const (
	agentRole = "agent"
	// minSilenceDuration keeps the start or the restart of a node out of the status.
	minSilenceDuration = 2500 * time.Millisecond
)

// nodeProbe is a node with the host:port and the HTTP path that test it. An agent has no path.
type nodeProbe struct {
	health.Node
	address, path string
}

// monitorHealth returns when ctx ends.
func (c *controller) monitorHealth(ctx context.Context) {
	client := rpc.NewHTTPClientWithTimeout(c.node.Credentials.TrustRouters(), probeTimeout)
	defer client.CloseIdleConnections()
	monitor := &healthprobe.Monitor{Store: c.store, View: c.view, Connector: c.connector, Logger: c.logger}
	var silenceStartTimes map[nodeProbe]time.Time
	monitor.ProbeNodes = func(ctx context.Context) (nodes []health.Node) {
		probes, startTime, earlierTimes := c.listNodeProbes(ctx), time.Now(), silenceStartTimes
		silenceStartTimes = map[nodeProbe]time.Time{}
		fanout.RunOnAll(probes, func(probe *nodeProbe) { probe.IsReachable = c.probeNode(ctx, client, probe) == nil })
		for _, probe := range probes {
			if !probe.IsReachable {
				silenceStartTimes[*probe] = cmp.Or(earlierTimes[*probe], startTime)
				probe.IsReachable = time.Since(silenceStartTimes[*probe]) < minSilenceDuration
			}
			nodes = append(nodes, probe.Node)
		}
		return nodes
	}
	monitor.Run(ctx)
}

// listNodeProbes includes the routers that have registered, and the configured ones that have not.
func (c *controller) listNodeProbes(ctx context.Context) (probes []*nodeProbe) {
	addProbe := func(role, name, address, path string) {
		probes = append(probes, &nodeProbe{Node: health.Node{Role: role, Name: name}, address: address, path: path})
	}
	for _, entry := range c.node.Controllers {
		addProbe("controller", entry.Name, entry.FormatAPIAddress(), etcdstore.MemberStatusPath)
	}
	hosts := c.view.GetState().Hosts
	for _, name := range slices.Sorted(maps.Keys(hosts)) {
		addProbe(agentRole, name, hosts[name].FormatAgentAddress(), "")
	}
	routers, err := c.store.ListRouters(ctx)
	isRegistered := map[string]bool{}
	for _, router := range routers {
		isRegistered[router.Name] = true
		addProbe("router", router.Name, router.AdminAddress, latency.Path)
	}
	for _, entry := range c.node.Routers {
		if err == nil && !isRegistered[entry.Name] {
			addProbe("router", entry.Name, "", "")
		}
	}
	return probes
}

func (c *controller) probeNode(ctx context.Context, client *http.Client, probe *nodeProbe) error {
	if probe.address == "" {
		return errors.New("the router has not registered")
	}
	if probe.Role != agentRole {
		_, err := rpc.FetchJSON[json.RawMessage](ctx, client, probe.address, probe.path)
		return err
	}
	connection, err := c.dialer.GetConnection(probe.address)
	if err == nil {
		_, err = moverpb.NewMoverClient(connection).GetProgress(ctx, &moverpb.GetProgressRequest{})
	}
	return err
}
