package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	auditPath = "/v1/audit"
	// operatorHeader has eventlog.Action.Operator, percent-encoded.
	operatorHeader = "Pgrekey-Operator"
)

// ListActions is eventlog.ListActions.
func (c *Client) ListActions(ctx context.Context, maxCount int) ([]eventlog.Action, error) {
	return sendCommand[[]eventlog.Action](ctx, c, auditPath, attemptTimeout, maxCount)
}

// actionKey is the context key of the eventlog.Action that has the caller of a request.
type actionKey struct{}

func addCaller(request *http.Request) context.Context {
	var action eventlog.Action
	action.Operator, _ = url.PathUnescape(request.Header.Get(operatorHeader)) // An invalid one is empty, like a missing one.
	action.Address, _, _ = net.SplitHostPort(request.RemoteAddr)              // A TCP address has a port.
	return context.WithValue(request.Context(), actionKey{}, action)
}

// auditCommand returns run with an entry in the audit log for each call. describe returns
// the command as an operator would name it, without secrets, or "" for a call that changes nothing.
func auditCommand[Arguments, Result any](w *workflow.Workflow, describe func(Arguments) string, run commandFunc[Arguments, Result],
) commandFunc[Arguments, Result] {
	return func(ctx context.Context, seenEpoch int64, arguments Arguments) (result Result, err error) {
		action, _ := ctx.Value(actionKey{}).(eventlog.Action)
		if action.Command = describe(arguments); action.Command == "" {
			return run(ctx, seenEpoch, arguments)
		}
		err = eventlog.RunAction(ctx, w.Store, action, func() (requestID int64, err error) {
			result, err = run(ctx, seenEpoch, arguments)
			if request, _ := any(result).(*shardmap.Request); request != nil {
				requestID = request.ID
			}
			return requestID, err
		})
		w.Logger.Info("operator command", "operator", action.Operator, "address", action.Address, "command", action.Command, "error", err)
		return result, err
	}
}

// describeStart includes each flag that waives a check. It omits request.Targets, which has passwords.
func describeStart(request preflight.Request) string {
	words := []string{fmt.Sprintf("reshard start --shards %d --key %s", request.ShardCount, strings.Join(request.KeyColumns, ","))}
	switch partial := request.Partial; {
	case partial == nil:
	case partial.Tenant != nil:
		words[0] = "reshard start --isolate-tenant " + preflight.QuoteLabel(partial.Tenant.Value)
	case partial.AddsShards:
		words[0] = fmt.Sprintf("reshard start --add-shards %d", request.ShardCount)
	default:
		words[0] = fmt.Sprintf("reshard start --source-shards %s --shards %d", strings.Join(partial.SourceShards, ","), request.ShardCount)
	}
	if request.IgnoresDiskSpace {
		words = append(words, "--ignore-disk-space")
	}
	if request.AllowsBrokenTraffic {
		words = append(words, "--allow-broken-traffic")
	}
	if request.AllowsOverload {
		words = append(words, "--allow-overload")
	}
	for _, name := range request.AssumeUnique {
		words = append(words, "--assume-unique", name)
	}
	for _, name := range request.AssumeColocated {
		words = append(words, "--assume-colocated", name)
	}
	if request.Targets != nil {
		words = append(words, "(attached targets)")
	}
	return strings.Join(words, " ")
}

func describeRequest(request shardmap.Request) string {
	text := "reshard " + string(request.Command) + describeIgnoredSlots(request.IgnoredSlots)
	if request.Hold > 0 {
		text += fmt.Sprintf(" --hold %s --step %d", request.Hold, request.StepPercent)
	}
	if request.OnRegression != "" {
		text += " --on-regression " + string(request.OnRegression)
	}
	switch {
	case request.Span.Count > 0:
		return fmt.Sprintf("%s (ranges %d to %d)", text, request.Span.First, request.Span.First+request.Span.Count-1)
	case request.Command == shardmap.CommandCutover:
		return fmt.Sprintf("%s --percent %d", text, request.Percent)
	case request.SkipVerification:
		return text + " --skip-verification"
	}
	return text
}

func describePause(isPaused bool) string {
	if isPaused {
		return "reshard pause"
	}
	return "reshard resume"
}

func describeThrottle(change workflow.ThrottleChange) string {
	if change == (workflow.ThrottleChange{}) {
		return ""
	}
	text := "reshard throttle"
	addFlag := func(isSet bool, name string, value any) {
		if isSet {
			text += fmt.Sprintf(" --%s=%v", name, value)
		}
	}
	limits := change.Limits
	addFlag(change.IsReset, "reset", true)
	addFlag(limits.MinRate != 0, "min-rate", limits.MinRate)
	addFlag(limits.MaxRate != 0, "max-rate", limits.MaxRate)
	addFlag(limits.LatencyMargin != 0, "latency-margin", limits.LatencyMargin)
	addFlag(limits.MaxSnapshotAge != 0, "max-snapshot-age", limits.MaxSnapshotAge)
	addFlag(limits.DiskReserveBytes != 0, "disk-reserve", limits.DiskReserveBytes)
	return text
}

func describeResync(request workflow.ResyncRequest) string {
	description := strings.Join(append([]string{"reshard resync"}, request.Sources...), " --source ")
	if request.DiscardsFollowerRows {
		description += " --discard-follower-rows"
	}
	return description
}

func describeResolve(rowID string) string { return "reshard conflicts resolve --delete-row " + rowID }

func describeCleanup(request workflow.CleanupRequest) string {
	if len(request.ConfirmedShards) == 0 {
		return ""
	}
	return "reshard cleanup" + describeIgnoredSlots(strings.Join(request.IgnoredSlots, ","))
}

func describeIgnoredSlots(names string) string {
	if names == "" {
		return ""
	}
	return " --ignore-slot " + names
}
