package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	// retryDuration is how long a call keeps trying the controllers, counted from its first failure.
	retryDuration = 20 * time.Second
	retryInterval = 100 * time.Millisecond
	// connectTimeout is the delay that a lost or paused controller adds to a command.
	connectTimeout = time.Second
	// attemptTimeout and planTimeout bound one request to one controller.
	attemptTimeout = 4 * time.Second
	planTimeout    = 5 * time.Minute
)

// ErrUnavailable means that no controller could complete a call. The call may have taken effect, and can be repeated.
var ErrUnavailable = errors.New("the cluster is unavailable")

// Client calls whichever controller answers. It is not safe for concurrent use.
type Client struct {
	http      *http.Client
	endpoints []string
	operator  string
	// endpointIndex selects the controller that answered last.
	endpointIndex int
}

// NewClient returns a client of the cluster that configuration names.
func NewClient(configuration *config.Client) *Client {
	return &Client{
		http: rpc.NewHTTPClientWithTimeout(configuration.Credentials, connectTimeout), endpoints: configuration.Endpoints,
		operator: eventlog.GetOperator(),
	}
}

// GetStatus returns the status of the running or the last move.
func (c *Client) GetStatus(ctx context.Context) (status *workflow.Status, err error) {
	err = c.retryCall(ctx, func() error { return c.postJSON(ctx, statusPath, attemptTimeout, command[struct{}]{}, &status) })
	return status, err
}

// CreatePlan is workflow.Workflow.CreatePlan.
func (c *Client) CreatePlan(ctx context.Context, request preflight.Request) (*preflight.Plan, error) {
	return sendCommand[*preflight.Plan](ctx, c, planPath, planTimeout, request)
}

// StartMove is workflow.Workflow.StartMove.
func (c *Client) StartMove(ctx context.Context, request preflight.Request) (*preflight.Plan, error) {
	return sendCommand[*preflight.Plan](ctx, c, startPath, planTimeout, request)
}

// SubmitRequest is workflow.Workflow.SubmitRequest.
func (c *Client) SubmitRequest(ctx context.Context, request shardmap.Request) (*shardmap.Request, error) {
	return sendCommand[*shardmap.Request](ctx, c, requestPath, attemptTimeout, request)
}

// SetPaused is workflow.Workflow.SetPaused.
func (c *Client) SetPaused(ctx context.Context, isPaused bool) error {
	_, err := sendCommand[struct{}](ctx, c, pausePath, attemptTimeout, isPaused)
	return err
}

// SetThrottle is workflow.Workflow.SetThrottle.
func (c *Client) SetThrottle(ctx context.Context, change workflow.ThrottleChange) (shardmap.Throttle, error) {
	return sendCommand[shardmap.Throttle](ctx, c, throttlePath, attemptTimeout, change)
}

// ResynchronizeRows is workflow.Workflow.Resynchronize.
func (c *Client) ResynchronizeRows(ctx context.Context, request workflow.ResyncRequest) error {
	_, err := sendCommand[struct{}](ctx, c, resyncPath, planTimeout, request)
	return err
}

// ListConflicts is workflow.Workflow.ListConflicts.
func (c *Client) ListConflicts(ctx context.Context) ([]conflict.Conflict, error) {
	return sendCommand[[]conflict.Conflict](ctx, c, conflictsPath, planTimeout, struct{}{})
}

// LocateTenant is workflow.Workflow.LocateTenant.
func (c *Client) LocateTenant(ctx context.Context, value string) (*workflow.TenantLocation, error) {
	return sendCommand[*workflow.TenantLocation](ctx, c, tenantPath, planTimeout, value)
}

// ExplainStatement is workflow.Workflow.ExplainStatement.
func (c *Client) ExplainStatement(ctx context.Context, request workflow.ExplainRequest) ([]workflow.ExplainedRoute, error) {
	return sendCommand[[]workflow.ExplainedRoute](ctx, c, explainPath, planTimeout, request)
}

// MirrorReads is workflow.Workflow.MirrorReads.
func (c *Client) MirrorReads(ctx context.Context, request regression.MirrorRequest) (*regression.MirrorReport, error) {
	return sendCommand[*regression.MirrorReport](ctx, c, mirrorPath, planTimeout, request)
}

// ResolveConflict is workflow.Workflow.ResolveConflict.
func (c *Client) ResolveConflict(ctx context.Context, rowID string) (*conflict.Row, error) {
	return sendCommand[*conflict.Row](ctx, c, resolvePath, planTimeout, rowID)
}

// DeleteRetiredShards is workflow.Workflow.DeleteRetiredShards.
func (c *Client) DeleteRetiredShards(ctx context.Context, request workflow.CleanupRequest) ([]string, error) {
	return sendCommand[[]string](ctx, c, cleanupPath, planTimeout, request)
}

// sendCommand reads the status first, which finds a live controller and the epoch that the command refers to.
func sendCommand[Result, Arguments any](ctx context.Context, c *Client, path string, timeout time.Duration, arguments Arguments,
) (result Result, err error) {
	err = c.retryCall(ctx, func() error {
		var status workflow.Status
		if err := c.postJSON(ctx, statusPath, attemptTimeout, command[struct{}]{}, &status); err != nil {
			return err
		}
		return c.postJSON(ctx, path, timeout, command[Arguments]{SeenEpoch: status.Epoch, Arguments: arguments}, &result)
	})
	return result, err
}

// refusalError is an answer that repeating the request would not change.
type refusalError struct{ error }

func (r refusalError) Unwrap() error { return r.error }

func (c *Client) retryCall(ctx context.Context, attempt func() error) error {
	var deadline time.Time
	for {
		err := attempt()
		if _, isRefusal := errors.AsType[refusalError](err); err == nil || isRefusal {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(retryDuration)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("%w: %w; check it with `pgrekey cluster status`", ErrUnavailable, err)
		}
		c.endpointIndex = (c.endpointIndex + 1) % len(c.endpoints)
		if err := timeutil.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

func (c *Client) postJSON(ctx context.Context, path string, timeout time.Duration, body, result any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.endpoints[c.endpointIndex]+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Accept", jsonMediaType)
	request.Header.Set(operatorHeader, url.PathEscape(c.operator))
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(result)
	}
	reason, err := io.ReadAll(response.Body)
	if reason = bytes.TrimSpace(reason); err != nil || response.StatusCode == http.StatusServiceUnavailable {
		return errors.Join(errors.New(string(reason)), err)
	}
	if refused := new(refusal.Error); response.Header.Get("Content-Type") == jsonMediaType && json.Unmarshal(reason, refused) == nil {
		return refusalError{refused}
	}
	return refusalError{errors.New(string(reason))}
}
