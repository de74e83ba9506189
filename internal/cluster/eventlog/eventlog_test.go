package eventlog_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestLog_KeepsTheNewestRecords(t *testing.T) {
	t.Parallel()
	store, _ := etcdstoretest.StartStore(t)
	require.NoError(t, eventlog.Verifications.PutRecord(t.Context(), store, 1, eventlog.Verification{}))
	for _, layoutID := range []int{8, 9, 10, 11, 12, 12, 1} {
		require.NoError(t, eventlog.Plans.PutRecord(t.Context(), store, int64(layoutID), eventlog.Plan{LayoutID: layoutID}))
	}
	plans, err := eventlog.Plans.ListRecords(t.Context(), store, 0)
	require.NoError(t, err)
	require.Equal(t, []eventlog.Plan{{LayoutID: 12}, {LayoutID: 11}, {LayoutID: 10}, {LayoutID: 9}}, plans)
	verifications, err := eventlog.Verifications.ListRecords(t.Context(), store, 0)
	require.NoError(t, err)
	require.Len(t, verifications, 1)
}

func TestRunAction_RecordsEachResult(t *testing.T) {
	t.Parallel()
	store, _ := etcdstoretest.StartStore(t)
	ctx := t.Context()
	getNewest := func() eventlog.Action {
		actions, err := eventlog.ListActions(ctx, store, 1)
		require.NoError(t, err)
		require.Len(t, actions, 1)
		return actions[0]
	}
	require.NoError(t, eventlog.RunAction(ctx, store, eventlog.Action{}, func() (int64, error) {
		require.Equal(t, eventlog.ResultUnknown, getNewest().Result)
		return 0, nil
	}))
	require.Equal(t, eventlog.ResultSucceeded, getNewest().Result)

	longError := errors.New("x" + strings.Repeat("ü", 5000))
	require.ErrorIs(t, eventlog.RunAction(ctx, store, eventlog.Action{}, func() (int64, error) { return 0, longError }), longError)
	failed := getNewest()
	require.Equal(t, eventlog.ResultFailed, failed.Result)
	require.Less(t, len(failed.Error), 1100)
	require.NotContains(t, failed.Error, string(utf8.RuneError))

	for index, test := range []struct {
		request  shardmap.Request
		expected string
	}{
		{shardmap.Request{IsDone: true}, eventlog.ResultSucceeded},
		{shardmap.Request{IsDone: true, Error: "the layouts differ"}, eventlog.ResultFailed},
		{shardmap.Request{}, eventlog.ResultReplaced},
	} {
		test.request.ID = int64(index + 1)
		require.NoError(t, eventlog.RunAction(ctx, store, eventlog.Action{}, func() (int64, error) { return test.request.ID, nil }))
		require.Equal(t, eventlog.ResultAccepted, getNewest().Result)
		require.NoError(t, eventlog.RecordOutcome(ctx, store, &test.request))
		require.Equal(t, test.expected, getNewest().Result)
		require.Equal(t, test.request.Error, getNewest().Error)
	}
}

func TestRunAction_MergesRetries(t *testing.T) {
	t.Parallel()
	store, _ := etcdstoretest.StartStore(t)
	unavailable := errors.New("unavailable")
	for _, attempt := range []struct {
		operator string
		result   error
	}{{"a", unavailable}, {"b", unavailable}, {"b", unavailable}, {"b", nil}, {"b", nil}} {
		require.Equal(t, attempt.result,
			eventlog.RunAction(t.Context(), store, eventlog.Action{Operator: attempt.operator}, func() (int64, error) { return 0, attempt.result }))
	}
	actions, err := eventlog.ListActions(t.Context(), store, 10)
	require.NoError(t, err)
	var entries []string
	for _, action := range actions {
		entries = append(entries, fmt.Sprint(action.Operator, " ", action.Result, " ", action.RetryCount))
	}
	require.Equal(t, []string{"b succeeded 0", "b succeeded 2", "a failed 0"}, entries)
}

func TestRunAction_RunsNothingWithoutARecord(t *testing.T) {
	t.Parallel()
	store, _ := etcdstoretest.StartStore(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, eventlog.RunAction(ctx, store, eventlog.Action{}, func() (int64, error) {
		t.Error("the action ran")
		return 0, nil
	}), "the audit log")
}
