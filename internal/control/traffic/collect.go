package traffic

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

const (
	// connectTimeout bounds the delay by a router that is paused or cut off.
	connectTimeout = time.Second
	collectTimeout = 20 * time.Second
)

// Collector asks every router for its report.
type Collector struct {
	Credentials *auth.Credentials
	ListRouters func(context.Context) ([]shardmap.Router, error)
}

// routerResponse has either a body or an err.
type routerResponse[Body any] struct {
	router shardmap.Router
	body   *Body
	err    error
}

// callRouters sends one request to every router in parallel. It fails only if the routers cannot be listed.
func callRouters[Body any](ctx context.Context, c *Collector, method, path string, request any) ([]routerResponse[Body], error) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	routers, err := c.ListRouters(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the routers: %w", err)
	}
	client := rpc.NewHTTPClientWithTimeout(c.Credentials, connectTimeout)
	defer client.CloseIdleConnections()
	responses := make([]routerResponse[Body], len(routers))
	var calls sync.WaitGroup
	for index, router := range routers {
		calls.Go(func() {
			body, err := rpc.CallJSON[Body](ctx, client, method, router.AdminAddress, path, request)
			responses[index] = routerResponse[Body]{router, body, err}
		})
	}
	calls.Wait()
	return responses, nil
}

// CollectReport returns the sum of the routers' reports for a move to target. It fails only if the routers cannot be listed.
func (c *Collector) CollectReport(ctx context.Context, target *shardmap.Layout) (*shadow.Report, error) {
	responses, err := callRouters[shadow.Report](ctx, c, http.MethodPost, shadow.Path, target)
	if err != nil {
		return nil, err
	}
	sum := &shadow.Report{}
	for _, response := range responses {
		report := response.body
		if response.err != nil {
			sum.RouterErrors = append(sum.RouterErrors, fmt.Sprintf("router %s at %s was not checked: %v",
				response.router.Name, response.router.Address, response.err))
			continue
		}
		if sum.RouterCount++; sum.RouterCount == 1 || report.ObservedSeconds < sum.ObservedSeconds {
			sum.ObservedSeconds = report.ObservedSeconds
		}
		sum.AddCounts(report)
	}
	sum.MergeFindings()
	return sum, nil
}
