package controller

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/control/traffic"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
)

func (c *controller) createWorkflow() *workflow.Workflow {
	return &workflow.Workflow{
		Store: c.store, Shuffle: &shuffle.Client{View: c.view, Dialer: c.dialer}, Connector: c.connector,
		Installation: c.installation, Logger: c.logger,
		PostgresSettings: c.node.Postgres.Settings,
		Traffic:          &traffic.Collector{Credentials: c.node.Credentials.TrustRouters(), ListRouters: c.store.ListRouters},
		WaitUntilReady: func(ctx context.Context, shards []string) error {
			return bootstrap.WaitForQuorums(ctx, c.view, c.connector, shards)
		},
	}
}
