package applier

import (
	"context"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// movedRowsMember is the key in purgePass.Members of DeleteMovedRows. No source has that name.
const movedRowsMember = "moved rows"

// DeleteMovedRows replaces Run in shardmap.PhasePurging, on a source that keeps serving. It deletes the follower rows,
// continuing from the stored progress, and then removes their ranges from the fence. It is idempotent.
//
// Opening the sessions ends those of earlier appliers, so no follower row is inserted or changes its block afterwards.
func (a *Applier) DeleteMovedRows(ctx context.Context, phaseEpoch int64) error {
	a.ctx, a.fail = context.WithCancelCause(ctx)
	defer a.closeSessions(ctx)
	defer a.fail(errNotRunning)
	if err := a.openSessions(ctx); err != nil {
		return err
	}
	admin, layout := a.builder.session.conn, a.Schema.RangeLayout
	if hasClosedRanges, err := fence.HasClosedRanges(ctx, admin); err != nil || !hasClosedRanges {
		return err
	}
	movedRanges := layout.GetAssignedRanges()
	formatCondition := func(table *change.Table) string {
		return fencesql.FormatMembershipCondition(movedRanges, formatRangeExpression(layout, table))
	}
	p, deleter := a.purger, newRowDeleter(a.environment)
	err := p.loadPass(ctx)
	p.pass.setMembers(map[string]int64{movedRowsMember: 1}, func(string) bool { return len(a.Schema.Tables) > 0 })
	for err == nil && len(p.pass.listFinishedSources()) == 0 {
		err = p.advancePass(ctx, deleter, formatCondition)
	}
	if err != nil {
		return fmt.Errorf("delete the rows that have moved: %w", err)
	}
	return fence.ReleaseClosedRanges(ctx, admin, layout.ID, phaseEpoch)
}
