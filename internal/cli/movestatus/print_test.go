package movestatus_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cli/movestatus"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestPrint_FitsAWideMoveOnOneScreen(t *testing.T) {
	t.Parallel()
	status := &workflow.Status{Phase: shardmap.PhaseStreaming, ShardCount: 256, BlockedReason: "a\x1breason", NextStep: "a command"}
	for index := range 64 {
		status.Sources = append(status.Sources, workflow.SourceStatus{
			Shard: shardmap.FormatShardName(1, index), Direction: workflow.DirectionForward, State: workflow.StateStreaming,
			LagSeconds: float64(index), RetainedWALBytes: int64(index) * 1e6, DivergenceReason: "shard shard2_007 is unavailable",
		})
	}
	for index := range 256 {
		status.Sources = append(status.Sources, workflow.SourceStatus{
			Shard: shardmap.FormatShardName(2, index), Direction: workflow.DirectionReverse, State: workflow.StateStreaming,
			ConvergeSeconds: new(0.0),
		})
	}
	status.Sources[64+7] = workflow.SourceStatus{
		Shard: "shard2_007", Direction: workflow.DirectionReverse, State: workflow.StateUnreachable, LagSeconds: 90,
		DivergenceReason: "its agent does not answer",
	}
	formatStatus := func(maxStreamCount int) string {
		var text strings.Builder
		require.NoError(t, movestatus.PrintStatus(&text, status, movestatus.Options{MaxStreamCount: maxStreamCount}))
		return text.String()
	}

	text := formatStatus(movestatus.DefaultStreamCount)
	require.Less(t, strings.Count(text, "\n"), 35)
	for _, pattern := range []string{
		`forward streams +64 streaming; highest lag 63.00 s \(shard1_063\), most retained WAL 63 MB`,
		`reverse streams +255 streaming, 1 unreachable; highest lag unknown \(shard2_007\)`,
		`not converging +forward stream of shard1_000 and 63 more: shard shard2_007 is unavailable\n +reverse stream of shard2_007: its agent`,
		`blocked +a reason\nnext +a command`,
		`CONVERGES\nshard2_007 .*\nshard1_063 `,
		`the 16 of 320 streams`,
	} {
		require.Regexp(t, pattern, text)
	}
	require.Equal(t, 255, strings.Count(formatStatus(0), "caught up"))
}
