// Package shuffle is the transport between readers and appliers. All pairs of
// shards on two hosts share one gRPC connection.
package shuffle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	minRetryInterval = 5 * time.Millisecond
	maxRetryInterval = 250 * time.Millisecond
)

// ErrStreamMismatch means that a request contradicts the destination's record of
// the stream. It is the only error that repeating the request cannot resolve.
var ErrStreamMismatch = errors.New("stream mismatch")

// EncodeError returns the gRPC status of a handler's error.
func EncodeError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrStreamMismatch):
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return status.Error(codes.Unavailable, err.Error())
}

// Client reaches the agent of each shard's primary.
type Client struct {
	View   *shardmap.View
	Dialer *rpc.Dialer
}

// GetAgentConnection returns the connection to the agent of the primary of shard, and the shard's group.
func (c *Client) GetAgentConnection(shard string) (*grpc.ClientConn, *shardmap.Group, error) {
	state := c.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return nil, nil, err
	}
	connection, err := c.Dialer.GetConnection(state.Hosts[group.GetAgentHost()].FormatAgentAddress())
	return connection, group, err
}

// CallAgent runs call once with the result of GetAgentConnection. The context of call is cancelled if the primary changes.
func (c *Client) CallAgent(ctx context.Context, shard string, call func(context.Context, *grpc.ClientConn) error) error {
	connection, group, err := c.GetAgentConnection(shard)
	if err != nil {
		return err
	}
	ctx, cancel := c.View.BindToPrimary(ctx, group)
	defer cancel()
	return call(ctx, connection)
}

// Method is a method expression of shufflepb.ShuffleClient.
type Method[Request, Response any] func(shufflepb.ShuffleClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// CallAgent sends request to the primary of shard until it succeeds, it is refused
// with ErrStreamMismatch, or ctx ends.
func CallAgent[Request, Response any](ctx context.Context, client *Client, shard string, method Method[Request, Response], request Request,
) (Response, error) {
	var response Response
	wait := blocker.NewWait(ctx)
	defer wait.End()
	for interval := minRetryInterval; ; interval = min(2*interval, maxRetryInterval) {
		err := client.CallAgent(ctx, shard, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
			response, err = method(shufflepb.NewShuffleClient(connection), ctx, request)
			return err
		})
		if err == nil {
			return response, nil
		}
		reason := status.Convert(err)
		if reason.Code() == codes.FailedPrecondition {
			return response, fmt.Errorf("shard %s refused the request (%s): %w", shard, reason.Message(), ErrStreamMismatch)
		}
		wait.RecordError(fmt.Errorf("a call to shard %s fails: %s", shard, reason.Message()))
		if err := timeutil.Sleep(ctx, interval); err != nil {
			return response, fmt.Errorf("shard %s is unavailable (%s): %w", shard, reason.Message(), err)
		}
	}
}
