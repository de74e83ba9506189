package workflow

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// MeasureUsage is preflight.MeasureUsage for the present state.
func (w *Workflow) MeasureUsage(ctx context.Context) (*preflight.Usage, error) {
	state, err := w.loadState(ctx)
	switch {
	case err != nil:
		return nil, err
	case state.Map.IsDetached:
		return nil, errDetached
	case state.Map.Move != nil:
		return nil, newRefusalError("a move is running; see `pgrekey reshard status`")
	}
	return preflight.MeasureUsage(ctx, w.Connector, state)
}
