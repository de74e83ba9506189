package shadow

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/rpc"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// Path is where a router's admin listener takes a target shardmap.Layout by POST, and answers with a Report.
	Path = "/v1/shadow"
	// connectTimeout bounds the delay by a router that is paused or cut off.
	connectTimeout = time.Second
	collectTimeout = 20 * time.Second
)

// Collector asks every router for its report.
type Collector struct {
	Credentials *config.Credentials
	ListRouters func(context.Context) ([]shardmap.Router, error)
}

// CollectReport returns the sum of the routers' reports for a move to target. It fails only if the routers cannot be listed.
func (c *Collector) CollectReport(ctx context.Context, target *shardmap.Layout) (*Report, error) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	routers, err := c.ListRouters(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the routers: %w", err)
	}
	client := rpc.NewHTTPClientWithTimeout(c.Credentials, connectTimeout)
	defer client.CloseIdleConnections()
	reports, errs := make([]*Report, len(routers)), make([]error, len(routers))
	var calls sync.WaitGroup
	for index, router := range routers {
		calls.Go(func() {
			reports[index], errs[index] = rpc.CallJSON[Report](ctx, client, http.MethodPost, router.AdminAddress, Path, target)
		})
	}
	calls.Wait()
	sum := &Report{}
	for index, report := range reports {
		if errs[index] != nil {
			sum.RouterErrors = append(sum.RouterErrors, fmt.Sprintf("router %s at %s was not checked: %v", routers[index].Name, routers[index].Address, errs[index]))
			continue
		}
		if sum.RouterCount++; sum.RouterCount == 1 || report.ObservedSeconds < sum.ObservedSeconds {
			sum.ObservedSeconds = report.ObservedSeconds
		}
		sum.addCounts(report)
	}
	sum.mergeFindings()
	return sum, nil
}
