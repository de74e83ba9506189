package etcdstore

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A router calls a controller on the port of its etcd member, so that only one listener accepts a router's certificate.

const (
	routerCallService = "pgrekey.Controller"
	routerCallName    = "Call"
	routerCallMethod  = "/" + routerCallService + "/" + routerCallName
)

// HandlerError is the error of a call that has reached a controller's handler.
type HandlerError struct{ error }

// routerHandler converts a JSON request to a JSON response.
type routerHandler func(ctx context.Context, request []byte) ([]byte, error)

// SetRouterHandler makes member answer CallController with handle.
func SetRouterHandler[Request, Response any](member *Member, handle func(context.Context, Request) (Response, error)) {
	member.routerHandler.Store(new(routerHandler(func(ctx context.Context, encoded []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})))
}

func (m *Member) registerRouterCall(server *grpc.Server) {
	methods := []grpc.MethodDesc{{MethodName: routerCallName, Handler: m.serveRouterCall}}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: routerCallService, Methods: methods}, nil)
}

//nolint:revive // The order of the parameters is that of grpc.MethodHandler.
func (m *Member) serveRouterCall(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	handle := m.routerHandler.Load()
	if handle == nil {
		return nil, status.Errorf(codes.Unavailable, "controller %s is starting", m.controller.Name)
	}
	var request wrapperspb.BytesValue
	if err := decode(&request); err != nil {
		return nil, err
	}
	response, err := (*handle)(ctx, request.GetValue())
	if err != nil {
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return wrapperspb.Bytes(response), nil
}

// callResult is the outcome of a call to the controller at clientIndex.
type callResult struct {
	clientIndex int
	response    []byte
	err         error
}

// CallController returns the first response of a controller to request, which must be idempotent. It needs no majority.
// It calls the next controller after an error or minAttemptInterval, and each at most once.
func CallController[Response any](ctx context.Context, store *Store, request any) (response Response, err error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clientCount, firstIndex := len(store.clients), store.chooseClientIndex()
	results := make(chan callResult, clientCount)
	for callCount, failureCount := 0, 0; failureCount < clientCount; callCount++ {
		if callCount < clientCount {
			go func() { results <- store.callMember(ctx, (firstIndex+callCount)%clientCount, encoded) }()
		}
		select {
		case <-time.After(minAttemptInterval):
		case result := <-results:
			if result.err == nil {
				store.preferredIndex.Store(int32(result.clientIndex)) //nolint:gosec // An index of a short slice.
				return response, json.Unmarshal(result.response, &response)
			}
			failureCount, err = failureCount+1, errors.Join(err, result.err)
		}
	}
	return response, err
}

func (s *Store) callMember(ctx context.Context, clientIndex int, request []byte) callResult {
	var response wrapperspb.BytesValue
	err := s.clients[clientIndex].ActiveConnection().
		Invoke(ctx, routerCallMethod, wrapperspb.Bytes(request), &response, grpc.MaxCallRecvMsgSize(maxRequestSize))
	if status.Code(err) == codes.Aborted {
		err = HandlerError{errors.New(status.Convert(err).Message())}
	}
	return callResult{clientIndex: clientIndex, response: response.GetValue(), err: err}
}
