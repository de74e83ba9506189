package latency

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	sampleInterval = 2 * time.Second
	// MaxSampleCount bounds a History. Beyond it, neighboring samples are merged.
	MaxSampleCount = 600
	maxSampleAge   = 12 * time.Hour
)

// Sample has the 99th percentiles of all routers together, in the interval that ends at Time. A kind without requests has 0.
type Sample struct {
	Time       time.Time `json:"time"`
	ReadP99MS  float64   `json:"read_p99_ms"`
	WriteP99MS float64   `json:"write_p99_ms"`
}

// History has the samples of the last maxSampleAge, in memory. Its zero value is empty, and it is safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	samples []Sample
}

// ListSamples returns the samples, oldest first.
func (h *History) ListSamples() []Sample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return append([]Sample{}, h.samples...)
}

// AddSample appends sample. In a full history it merges the two neighbors that cover the shortest time
// relative to their age, so recent samples keep their resolution. The result has the higher values: no peak is lost.
func (h *History) AddSample(sample Sample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(slices.DeleteFunc(h.samples, func(old Sample) bool { return sample.Time.Sub(old.Time) > maxSampleAge }), sample)
	if len(h.samples) <= MaxSampleCount {
		return
	}
	mergedIndex, lowestCost := 1, math.Inf(1)
	for index := 1; index+1 < len(h.samples); index++ {
		if cost := h.samples[index+1].Time.Sub(h.samples[index-1].Time).Seconds() / sample.Time.Sub(h.samples[index].Time).
			Seconds(); cost < lowestCost {
			mergedIndex, lowestCost = index, cost
		}
	}
	merged, next := h.samples[mergedIndex], &h.samples[mergedIndex+1]
	next.ReadP99MS, next.WriteP99MS = max(next.ReadP99MS, merged.ReadP99MS), max(next.WriteP99MS, merged.WriteP99MS)
	h.samples = slices.Delete(h.samples, mergedIndex, mergedIndex+1)
}

// Run samples the routers until ctx ends. A router that does not answer is left out of that sample.
func (h *History) Run(ctx context.Context, client *http.Client, listRouters func(context.Context) ([]shardmap.Router, error)) {
	defer client.CloseIdleConnections()
	var previous map[shardmap.Router]*Report
	for timeutil.Sleep(ctx, sampleInterval) == nil {
		reports := fetchReports(ctx, client, listRouters)
		var increase Report
		for router, report := range reports {
			if earlier := previous[router]; earlier != nil {
				increase.AddIncrease(earlier, report)
			}
		}
		previous = reports
		h.AddSample(Sample{
			Time: time.Now(), ReadP99MS: 1000 * increase[KindRead].ComputeQuantile(0.99),
			WriteP99MS: 1000 * increase[KindWrite].ComputeQuantile(0.99),
		})
	}
}

func fetchReports(ctx context.Context, client *http.Client, listRouters func(context.Context) ([]shardmap.Router, error),
) map[shardmap.Router]*Report {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	routers, _ := listRouters(ctx) // A failure leaves a gap in the history.
	return fanout.CollectResults(routers, func(router shardmap.Router) (*Report, error) {
		return rpc.FetchJSON[Report](ctx, client, router.AdminAddress, Path)
	})
}
