package controller

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/bootstrap"
	"github.com/pgrekey/pgrekey/internal/shadow"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/workflow"
)

func (c *controller) createWorkflow() *workflow.Workflow {
	return &workflow.Workflow{
		Store: c.store, Shuffle: &shuffle.Client{View: c.view, Dialer: c.dialer}, Connector: c.connector, Installation: c.installation, Logger: c.logger,
		PostgresSettings: c.node.Postgres.Settings,
		Traffic:          &shadow.Collector{Credentials: c.node.Credentials, ListRouters: c.store.ListRouters},
		WaitUntilReady: func(ctx context.Context, shards []string) error {
			return bootstrap.WaitUntilReady(ctx, c.view, c.connector, shards)
		},
	}
}
