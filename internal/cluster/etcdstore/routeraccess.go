package etcdstore

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A client with a router's certificate can only:
//   - read and watch statePrefix, without the passwords of the shards' administrators (redact.go);
//   - register routers (router.go);
//   - call the handler of SetRouterHandler (routercall.go).
//
// etcd's own permissions apply to whole keys, and a group's key has both the primary's address and that password.

const maxRegistrationBytes = 4096

var errRouterAccess = status.Error(codes.PermissionDenied, "a router's credentials do not allow this request")

func hasClusterCertificate(ctx context.Context) bool {
	client, isFound := peer.FromContext(ctx)
	if !isFound {
		return false
	}
	information, isTLS := client.AuthInfo.(credentials.TLSInfo)
	return isTLS && auth.HasClusterCertificate(information.State)
}

// restrictRouterCall is a grpc.UnaryServerInterceptor.
func restrictRouterCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if hasClusterCertificate(ctx) {
		return handler(ctx, request)
	}
	if !isAllowedForRouter(request) {
		return nil, errRouterAccess
	}
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	return redactResponse(response)
}

// restrictRouterStream is a grpc.StreamServerInterceptor.
func restrictRouterStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	switch {
	case hasClusterCertificate(stream.Context()):
		return handler(server, stream)
	case info.FullMethod == pb.Watch_Watch_FullMethodName:
		return handler(server, routerWatchStream{stream})
	}
	return errRouterAccess
}

// routerWatchStream is the server's side of a router's watch.
type routerWatchStream struct{ grpc.ServerStream }

func (s routerWatchStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil || isAllowedForRouter(request) {
		return err
	}
	return errRouterAccess
}

func (s routerWatchStream) SendMsg(response any) error {
	redacted, err := redactResponse(response)
	if err != nil {
		return err
	}
	return s.ServerStream.SendMsg(redacted)
}

func isAllowedForRouter(request any) bool {
	switch request := request.(type) {
	case *pb.RangeRequest: // An order by value would depend on the redacted passwords.
		return isWithinPrefix(statePrefix, request.GetKey(), request.GetRangeEnd()) && request.GetSortTarget() != pb.RangeRequest_VALUE
	case *pb.WatchRequest:
		created := request.GetCreateRequest()
		return created == nil || isWithinPrefix(statePrefix, created.GetKey(), created.GetRangeEnd())
	case *pb.LeaseGrantRequest:
		return request.GetTTL() == registrationTTLSeconds
	case *pb.PutRequest:
		return isRegistration(request)
	case *pb.TxnRequest:
		return !slices.ContainsFunc(request.GetCompare(), isDeniedComparison) &&
			!slices.ContainsFunc(slices.Concat(request.GetSuccess(), request.GetFailure()), isDeniedOperation)
	}
	return false
}

func isRegistration(request *pb.PutRequest) bool {
	key, value := request.GetKey(), request.GetValue()
	if !isWithinPrefix(routerPrefix, key, nil) || request.GetLease() == 0 || len(key)+len(value) > maxRegistrationBytes {
		return false
	}
	router, err := decodeValue[shardmap.Router](string(key), value) // ListRouters fails for a value that it cannot decode.
	return err == nil && router != nil
}

func isDeniedComparison(comparison *pb.Compare) bool {
	key, end := comparison.GetKey(), comparison.GetRangeEnd()
	isStateRevision := isWithinPrefix(statePrefix, key, end) && comparison.GetTarget() != pb.Compare_VALUE
	isSettings := string(key) == settingsKey && len(end) == 0
	return !isStateRevision && !isSettings && !isWithinPrefix(routerPrefix, key, end)
}

func isDeniedOperation(operation *pb.RequestOp) bool {
	if deletion := operation.GetRequestDeleteRange(); deletion != nil {
		return !isWithinPrefix(routerPrefix, deletion.GetKey(), nil) || len(deletion.GetRangeEnd()) > 0
	}
	return !isAllowedForRouter(operation.GetRequestRange())
}

// isWithinPrefix reports whether every key from key up to end has prefix. An empty end selects only key, and "\x00" all later keys.
func isWithinPrefix(prefix string, key, end []byte) bool {
	return bytes.HasPrefix(key, []byte(prefix)) &&
		(len(end) == 0 || bytes.HasPrefix(end, []byte(prefix)) || string(end) == clientv3.GetPrefixRangeEnd(prefix))
}
