package agent

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/mover"
	"github.com/pgrekey/pgrekey/internal/shuffle"
)

// startMover runs the readers and appliers of the host's primaries.
func (a *agent) startMover(ctx context.Context, group *errgroup.Group, server *grpc.Server) {
	hostMover := mover.New(mover.Options{
		Host: a.node.Name, DataDirectory: a.node.GetDirectory(),
		Store: a.store, Shuffle: &shuffle.Client{View: a.view, Dialer: a.dialer}, Connector: a.connector, Logger: a.logger,
	}, server)
	a.monitoring.AddCollector(hostMover.CollectMetrics)
	group.Go(func() error {
		hostMover.Run(ctx)
		return nil
	})
}
