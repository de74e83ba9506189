package eventlog

import (
	"cmp"
	"context"
	"os"
	"os/user"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// MaxActionCount is the number of actions that the audit log keeps.
	MaxActionCount = 5000
	// retryWindow covers the retries of one command, hundreds of which would otherwise displace older entries.
	retryWindow = time.Minute
)

var (
	actions = Log[Action]{"audit", MaxActionCount}
	// outcomes has the end of each shardmap.Request, by its ID. It is a log of its own,
	// since the leader that sees the end need not be the controller that recorded the action.
	outcomes = Log[outcome]{"outcomes", MaxActionCount}
)

// The values of Action.Result.
const (
	// ResultUnknown belongs to an action that is running, or whose process ended before it recorded a result.
	ResultUnknown = "unknown"
	// ResultAccepted belongs to a request that the leading controller has not finished.
	ResultAccepted  = "accepted"
	ResultSucceeded = "succeeded"
	ResultFailed    = "failed"
	// ResultReplaced belongs to a request that a later one took over from.
	ResultReplaced = "replaced"
)

// Action is one entry of the audit log.
type Action struct {
	Time time.Time `json:"time"`
	// Operator is a result of GetOperator, as the client states it. All operators share one certificate.
	Operator string `json:"operator"`
	// Address is the client's IP address as a controller saw it, or empty for a command that uses etcd directly.
	Address string `json:"address"`
	// Command must not contain a secret.
	Command string `json:"command"`
	Result  string `json:"result"`
	Error   string `json:"error,omitempty"`
	// RetryCount is the number of failed attempts that directly preceded the one with Result.
	RetryCount int `json:"retry_count,omitempty"`
	// RequestID is the shardmap.Request.ID of a command that continues after its acceptance.
	RequestID int64 `json:"request_id,omitempty"`
}

type outcome struct {
	RequestID int64  `json:"request_id"`
	Result    string `json:"result"`
	Error     string `json:"error,omitempty"`
}

// GetOperator returns $PGREKEY_OPERATOR, or user@host of this process. Under sudo the user is the invoking one.
func GetOperator() string {
	userName := strconv.Itoa(os.Getuid())
	if current, err := user.Current(); err == nil {
		userName = current.Username
	}
	hostname, _ := os.Hostname() // The user alone still identifies someone.
	return cmp.Or(os.Getenv("PGREKEY_OPERATOR"), cmp.Or(os.Getenv("SUDO_USER"), userName)+"@"+hostname)
}

func (a Action) isRetryOf(earlier Action) bool {
	return earlier.Result == ResultFailed && a.Operator == earlier.Operator && a.Command == earlier.Command &&
		a.Time.Sub(earlier.Time) < retryWindow
}

// RunAction records action, calls run, and records its result. Nothing runs unless the first record is durable.
// run returns the ID of the request that it submitted, or 0 if the action is complete.
func RunAction(ctx context.Context, store Store, action Action, run func() (requestID int64, err error)) error {
	action.Time, action.Result = time.Now(), ResultUnknown
	action.Operator, action.Command = TruncateText(action.Operator), TruncateText(action.Command)
	newest, err := actions.ListRecords(ctx, store, 1)
	if err != nil {
		return err
	}
	if len(newest) > 0 && action.isRetryOf(newest[0]) {
		action.Time, action.RetryCount = newest[0].Time, newest[0].RetryCount+1
	}
	if err := actions.PutRecord(ctx, store, action.Time.UnixNano(), action); err != nil {
		return err
	}
	requestID, err := run()
	switch {
	case err != nil:
		action.Result, action.Error = ResultFailed, TruncateText(err.Error())
	case requestID != 0:
		action.Result, action.RequestID = ResultAccepted, requestID
	default:
		action.Result = ResultSucceeded
	}
	_ = actions.PutRecord(context.WithoutCancel(ctx), store, action.Time.UnixNano(), action) // After a failure, ResultUnknown stays.
	return err
}

// ListActions returns up to maxCount actions, newest first.
func ListActions(ctx context.Context, store Store, maxCount int) ([]Action, error) {
	listed, err := actions.ListRecords(ctx, store, maxCount)
	if err != nil {
		return nil, err
	}
	ended, err := outcomes.ListRecords(ctx, store, maxCount)
	if err != nil {
		return nil, err
	}
	outcomesByID := map[int64]outcome{}
	for _, next := range ended {
		outcomesByID[next.RequestID] = next
	}
	for index := range listed {
		if next, hasEnded := outcomesByID[listed[index].RequestID]; hasEnded {
			listed[index].Result, listed[index].Error = next.Result, next.Error
		}
	}
	return listed, nil
}

// RecordOutcome records the end of request. One that is not done was replaced.
func RecordOutcome(ctx context.Context, store Store, request *shardmap.Request) error {
	ended := outcome{RequestID: request.ID, Result: ResultSucceeded, Error: TruncateText(request.Error)}
	if !request.IsDone {
		ended.Result = ResultReplaced
	} else if request.Error != "" {
		ended.Result = ResultFailed
	}
	return outcomes.PutRecord(ctx, store, request.ID, ended)
}
