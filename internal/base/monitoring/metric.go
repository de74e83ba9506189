package monitoring

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

const namePrefix = "pgrekey_"

// EpochMetric is exported by every role.
var EpochMetric = NewGauge("map_epoch", "The epoch of the newest map that the process has seen.")

// Metric describes a metric. It is immutable and has no value.
type Metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
}

// NewGauge describes the gauge pgrekey_name.
func NewGauge(name, help string, labelNames ...string) Metric {
	return Metric{prometheus.NewDesc(namePrefix+name, help, labelNames, nil), prometheus.GaugeValue}
}

// NewCounter describes the counter pgrekey_name.
func NewCounter(name, help string, labelNames ...string) Metric {
	return Metric{prometheus.NewDesc(namePrefix+name, help, labelNames, nil), prometheus.CounterValue}
}

// NewHistogram describes the histogram pgrekey_name, for Scrape.AddHistogram.
func NewHistogram(name, help string, labelNames ...string) Metric {
	return Metric{description: prometheus.NewDesc(namePrefix+name, help, labelNames, nil)}
}

// Scrape receives the samples of one scrape.
type Scrape chan<- prometheus.Metric

// Add adds one sample of a gauge or a counter.
func (s Scrape) Add(metric Metric, value float64, labelValues ...string) {
	s <- prometheus.MustNewConstMetric(metric.description, metric.valueType, value, labelValues...)
}

// AddBool adds 1 or 0.
func (s Scrape) AddBool(metric Metric, isTrue bool, labelValues ...string) {
	value := 0.0
	if isTrue {
		value = 1
	}
	s.Add(metric, value, labelValues...)
}

// AddHistogram adds one histogram. bucketCounts is not cumulative, and has one element more than upperBounds, for the overflow.
func (s Scrape) AddHistogram(metric Metric, upperBounds []float64, bucketCounts []uint64, sum float64, labelValues ...string) {
	cumulativeCounts, totalCount := map[float64]uint64{}, uint64(0)
	for index, count := range bucketCounts {
		if totalCount += count; index < len(upperBounds) {
			cumulativeCounts[upperBounds[index]] = totalCount
		}
	}
	s <- prometheus.MustNewConstHistogram(metric.description, totalCount, sum, cumulativeCounts, labelValues...)
}

// functionCollector is an unchecked collector: the metrics that it has depend on the state of the cluster.
type functionCollector func(context.Context, Scrape)

func (functionCollector) Describe(chan<- *prometheus.Desc) {}

func (collect functionCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	collect(ctx, metrics)
}
