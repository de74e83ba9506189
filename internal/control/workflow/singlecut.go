package workflow

import (
	"context"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// checkCutoverExtent refuses a request for the cutover of only some ranges if move needs a single cut.
func checkCutoverExtent(move *shardmap.Move, request *shardmap.Request) error {
	if request.Command != shardmap.CommandCutover || !move.NeedsSingleCut() || request.Span.Count == 0 && request.Percent == 100 {
		return nil
	}
	return newRefusalError("a cutover with --tenant, or with --percent below 100, is refused, because this move cuts all ranges at once; "+
		"run `pgrekey reshard cutover` without that flag. These changes restore gradual cuts, and all but a GRANT need a new move:\n  %s",
		strings.Join(move.SingleCutReasons, "\n  "))
}

// needsRollbackRequest reports whether move exposes follower rows while no request runs. A failed rollback needs the operator.
func needsRollbackRequest(move *shardmap.Move) bool {
	last := move.Request
	return move.ExposesFollowerRows() && (last == nil || last.IsDone && (last.Error == "" || !last.ReturnsRanges()))
}

func (d *driver) requestRollback(ctx context.Context, shardMap *shardmap.Map) error {
	return d.updateMove(ctx, shardMap, (*shardmap.Map).RollBackExposedMove)
}
