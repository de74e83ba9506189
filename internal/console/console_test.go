package console_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/api"
	"github.com/pgrekey/pgrekey/internal/console"
	"github.com/pgrekey/pgrekey/internal/eventlog"
	"github.com/pgrekey/pgrekey/internal/latency"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/throttle"
	"github.com/pgrekey/pgrekey/internal/workflow"
	"github.com/pgrekey/pgrekey/test/browser"
)

const (
	markup         = `<b id="markup">x</b>`
	newLayoutColor = 0x1769aa
)

// buildWideOverview returns a move from 64 to 256 shards in which a quarter of the ranges has moved. Each user's text is markup.
func buildWideOverview() *api.Overview {
	now := time.Now()
	overview := &api.Overview{
		Time: now, Plan: &eventlog.Plan{OldKeyColumns: []string{markup}}, Flow: &workflow.Flow{},
		Latencies:     []latency.Sample{{Time: now.Add(-time.Hour), ReadP99MS: 1, WriteP99MS: 9}, {Time: now.Add(-time.Minute)}, {Time: now, ReadP99MS: 2}},
		Cuts:          []eventlog.Cut{{Time: now, RangeCount: 1024, WritePauseMS: 1500}},
		Verifications: []eventlog.Verification{{Time: now, Mismatch: markup}}, Actions: []eventlog.Action{{Time: now, Operator: markup, Command: markup}},
	}
	overview.RangeOwners = strings.Repeat("n", 1024) + strings.Repeat("o", 3072)
	overview.Status = &workflow.Status{
		Phase: shardmap.PhaseStreaming, ShardCount: 256, KeyColumns: []string{markup}, RangeCount: 4096, MovedRangeCount: 1024, BlockedReason: markup, NextStep: markup,
		Backfill: workflow.BackfillStatus{Limits: map[throttle.Limit]int{}}, PhaseSeconds: map[shardmap.Phase]float64{shardmap.PhaseCopying: 3600},
	}
	addShard := func(shard, direction string, loads *[]eventlog.ShardLoad) string {
		overview.Status.Sources = append(overview.Status.Sources, workflow.SourceStatus{Shard: shard, Direction: direction, WriteRate: 10})
		*loads = append(*loads, eventlog.ShardLoad{Shard: shard, Bytes: 1e9, WritesPerSecond: 10})
		return shard
	}
	for index := range 64 {
		overview.Flow.OldShards = append(overview.Flow.OldShards, addShard(shardmap.FormatShardName(1, index), workflow.DirectionForward, &overview.Plan.Before))
	}
	for index := range 256 {
		overview.NewShards = append(overview.NewShards, addShard(shardmap.FormatShardName(2, index), workflow.DirectionReverse, &overview.Plan.After))
		overview.RangeShards = append(overview.RangeShards, slices.Repeat([]int{index}, 16)...)
		overview.Flow.Bytes = append(overview.Flow.Bytes, slices.Repeat([]int64{int64(index) * 1e6}, 64))
	}
	overview.Flow.Bytes[0] = nil
	return overview
}

func TestHandler_ServesOnlyReadsWithTheToken(t *testing.T) {
	t.Parallel()
	getOverview := func(context.Context) (*api.Overview, error) { return buildWideOverview(), nil }
	handler, path := console.NewHandler(getOverview)
	_, otherPath := console.NewHandler(getOverview)
	for request, expectedStatus := range map[[2]string]int{
		{http.MethodGet, path}:                        http.StatusOK,
		{http.MethodGet, path + "overview.json"}:      http.StatusOK,
		{http.MethodPost, path + "overview.json"}:     http.StatusMethodNotAllowed,
		{http.MethodGet, "/"}:                         http.StatusForbidden,
		{http.MethodGet, "/overview.json"}:            http.StatusForbidden,
		{http.MethodGet, otherPath + "overview.json"}: http.StatusForbidden,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(request[0], request[1], nil))
		require.Equal(t, expectedStatus, response.Code, request)
	}
}

func TestHandler_RendersAWideMoveAndMarksStaleData(t *testing.T) {
	t.Parallel()
	var isDown atomic.Bool
	handler, path := console.NewHandler(func(context.Context) (*api.Overview, error) {
		if isDown.Load() {
			return nil, errors.New("connection refused")
		}
		return buildWideOverview(), nil
	})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	page := browser.OpenPage(t, server.URL+path)

	for _, id := range []string{"move", "blocked", "next", "verifications", "actions"} {
		page.WaitForText(id, markup)
	}
	require.True(t, browser.Evaluate[bool](page, `document.getElementById("markup") === null`))
	require.LessOrEqual(t, browser.Evaluate[int](page, "document.documentElement.scrollWidth"), browser.Width)
	require.Less(t, browser.Evaluate[int](page, "document.body.offsetHeight"), 1200)
	require.InDelta(t, 0.18, page.MeasureColorShare("ranges", newLayoutColor), 0.07, "a quarter of the ranges, without gaps and labels")
	page.MoveMouse("ranges", 0.004, 0.01)
	page.WaitForText("tooltip", "range 0 of shard2_000: new layout")
	page.MoveMouse("flow", 0.9985, 0.92)
	page.WaitForText("tooltip", "shard1_063 to shard2_255: 255 MB")
	require.Empty(t, page.GetText("error"))
	require.Empty(t, page.ListMessages())

	isDown.Store(true)
	page.WaitForText("error", "connection refused")
	require.Contains(t, page.GetText("summary"), "1024 of 4096")
}
