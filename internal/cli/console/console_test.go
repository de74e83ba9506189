package console_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cli/console"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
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
		Latencies: []latency.Sample{
			{Time: now.Add(-time.Hour), ReadP99MS: 1, WriteP99MS: 9}, {Time: now.Add(-time.Minute)}, {Time: now, ReadP99MS: 2},
		},
		Cuts:          []eventlog.Cut{{Time: now, RangeCount: 1024, WritePauseMS: 1500}},
		Verifications: []eventlog.Verification{{Time: now, Mismatch: markup}},
		Actions:       []eventlog.Action{{Time: now, Operator: markup, Command: markup}},
	}
	overview.RangeOwners = strings.Repeat("n", 1024) + strings.Repeat("o", 3072)
	overview.Status = &workflow.Status{
		Phase: shardmap.PhaseStreaming, ShardCount: 256, KeyColumns: []string{markup}, RangeCount: 4096,
		MovedRangeCount: 1024, BlockedReason: markup, NextStep: markup,
		Backfill:     workflow.BackfillStatus{Limits: map[throttle.Limit]int{}},
		PhaseSeconds: map[shardmap.Phase]float64{shardmap.PhaseCopying: 3600},
	}
	overview.Cluster = &health.Report{
		KeyColumns: []string{markup}, Observation: health.Observation{Nodes: []health.Node{}},
		Events: []health.Event{{Time: now, Change: markup}}, Notices: []health.Notice{{Text: markup}},
	}
	addShard := func(shard, direction string, loads *[]eventlog.ShardLoad) string {
		overview.Status.Sources = append(overview.Status.Sources, workflow.SourceStatus{Shard: shard, Direction: direction, WriteRate: 10})
		*loads = append(*loads, eventlog.ShardLoad{Shard: shard, Bytes: 1e9, WritesPerSecond: 10})
		overview.Cluster.Shards = append(overview.Cluster.Shards,
			health.Shard{Name: shard, IsTarget: direction == workflow.DirectionReverse, State: health.StateHealthy})
		return shard
	}
	for index := range 64 {
		overview.Flow.OldShards = append(overview.Flow.OldShards,
			addShard(shardmap.FormatShardName(1, index), workflow.DirectionForward, &overview.Plan.Before))
	}
	for index := range 256 {
		overview.NewShards = append(overview.NewShards,
			addShard(shardmap.FormatShardName(2, index), workflow.DirectionReverse, &overview.Plan.After))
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
		{http.MethodGet, path}:                          http.StatusOK,
		{http.MethodGet, path + "overview.json"}:        http.StatusOK,
		{http.MethodPost, path + "overview.json"}:       http.StatusMethodNotAllowed,
		{http.MethodGet, strings.TrimSuffix(path, "/")}: http.StatusTemporaryRedirect,
		{http.MethodGet, "/"}:                           http.StatusForbidden,
		{http.MethodGet, "/overview.json"}:              http.StatusForbidden,
		{http.MethodGet, otherPath + "overview.json"}:   http.StatusForbidden,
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

	for _, id := range []string{"move", "blocked", "next", "verifications", "actions", "notices", "failovers"} {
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

	const narrowWidth = 390
	page.SetWidth(narrowWidth)
	page.WaitUntil(fmt.Sprintf(`[...document.querySelectorAll("html, section, section > div, td")].every(element =>
		element.scrollWidth <= Math.min(%d, element.clientWidth + 1))`, narrowWidth))
	page.WaitUntil(`scrollTo(0, 10), document.getElementById("tooltip").hidden`)

	isDown.Store(true)
	page.WaitForText("error", "No majority of the controllers answers. Check the cluster with pgrekey cluster status.")
	require.Contains(t, page.GetText("summary"), "1024 of 4096")
}

func TestHandler_KeepsTheSelectionAndShowsEarlierFailures(t *testing.T) {
	t.Parallel()
	var pollCount atomic.Int64
	handler, path := console.NewHandler(func(context.Context) (*api.Overview, error) {
		overview := buildWideOverview()
		overview.Status.MovedRangeCount, overview.Status.NextStep = int(pollCount.Add(1)), "run `pgrekey reshard resync`"
		overview.Status.Mismatch, overview.Status.Request = "the layouts differ", &shardmap.Request{Command: shardmap.CommandRollback}
		overview.Status.Sources[0].State, overview.Status.Sources[0].LagSeconds = workflow.StateUnreachable, 112
		overview.Actions[0].Result, overview.Actions[0].Error = eventlog.ResultFailed, "ranges have not moved"
		return overview, nil
	})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	page := browser.OpenPage(t, server.URL+strings.TrimSuffix(path, "/"))
	page.WaitForText("blocked", "the layouts differ")
	page.WaitUntil(`document.querySelector("#actions .failure").innerText === "failed: ranges have not moved"`)
	require.Contains(t, page.GetText("summary"), "Forward lag\nunknown")
	require.NotContains(t, page.GetText("streams"), "112.00")

	page.WaitUntil(`getSelection().selectAllChildren(document.querySelector("#next code")), true`)
	page.WaitUntil(fmt.Sprintf(`document.getElementById("summary").innerText !== %q`, page.GetText("summary")))
	require.Equal(t, "pgrekey reshard resync", browser.Evaluate[string](page, "getSelection().toString()"))
}
