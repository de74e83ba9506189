package controller

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func (c *controller) createMonitor() *attach.Monitor {
	return &attach.Monitor{
		Store: c.store, Records: c.store, View: c.view, Connector: c.connector, Logger: c.logger,
		ProbeAgent: func(ctx context.Context, host *shardmap.Host) error {
			connection, err := c.dialer.GetConnection(host.FormatAgentAddress())
			if err == nil {
				_, err = clusterstatus.FetchAgentReport(ctx, connection)
			}
			return err
		},
	}
}
