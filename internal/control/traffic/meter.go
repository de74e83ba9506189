package traffic

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// meterTimeout bounds the delay of the other routers' reports by one that is paused.
const meterTimeout = 2 * time.Second

// NewMeterClient returns the client for repeated calls of CollectMeterReports, which spares the routers a handshake for each.
func (c *Collector) NewMeterClient() *http.Client {
	return rpc.NewHTTPClientWithTimeout(c.Credentials, meterTimeout)
}

// CollectMeterReports returns the reports for the move to layoutID of the routers that answer.
func (c *Collector) CollectMeterReports(ctx context.Context, client *http.Client, layoutID int) []*regression.Report {
	ctx, cancel := context.WithTimeout(ctx, meterTimeout)
	defer cancel()
	routers, _ := c.ListRouters(ctx) // A failure leaves a gap in the history.
	reports := fanout.CollectResults(routers, func(router shardmap.Router) (*regression.Report, error) {
		return rpc.FetchJSON[regression.Report](ctx, client, router.AdminAddress, regression.Path)
	})
	return slices.DeleteFunc(slices.Collect(maps.Values(reports)), func(report *regression.Report) bool { return report.LayoutID != layoutID })
}

// MirrorReads returns the sum of the routers' reports after request.Duration. It fails only if the routers cannot be listed.
func (c *Collector) MirrorReads(ctx context.Context, request regression.MirrorRequest) (*regression.MirrorReport, error) {
	responses, err := callRouters[regression.MirrorReport](ctx, c, http.MethodPost, regression.MirrorPath, request)
	sum := &regression.MirrorReport{Statements: regression.Statements{}}
	for _, response := range responses {
		if response.err != nil {
			sum.RouterErrors = append(sum.RouterErrors, fmt.Sprintf("router %s did not mirror its reads: %v", response.router.Name, response.err))
			continue
		}
		sum.Statements.AddIncrease(nil, response.body.Statements)
		sum.DroppedCount += response.body.DroppedCount
	}
	return sum, err
}
