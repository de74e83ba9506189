package agent

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/host/mover"
	"github.com/pgrekey/pgrekey/internal/host/replica"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// startMover runs the readers and appliers of the host's primaries.
func (a *agent) startMover(ctx context.Context, group *errgroup.Group, server *grpc.Server) {
	var memoryBytes int64
	if !a.node.IsSingleMachine {
		memoryBytes = replica.ReadMachineMemoryBytes()
	}
	hostMover := mover.New(mover.Options{
		Host: a.node.Name, DataDirectory: a.node.GetDirectory(), MemoryBytes: memoryBytes, RaisesWalsenderPriority: !a.node.IsSingleMachine,
		Store: a.store, Shuffle: &shuffle.Client{View: a.view, Dialer: a.dialer}, Connector: a.connector, Logger: a.logger,
	}, server)
	a.monitoring.AddCollector(hostMover.CollectMetrics)
	group.Go(func() error {
		if _, err := a.view.WaitUntil(ctx, func(state *shardmap.State) bool { return !state.Map.NeedsUpgrade() }); err != nil {
			return err
		}
		hostMover.Run(ctx)
		return nil
	})
}
