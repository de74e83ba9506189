package deployment

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
)

const (
	usageInterval = time.Second
	usageTimeout  = 5 * time.Second
)

// monitor polls the workers.
type monitor struct {
	workers *machines
	mutex   sync.Mutex
	usages  map[string]*measure.Usage
	echoes  map[string]measure.Histogram
}

// startMonitor polls until ctx ends. hasEchoes requires that every worker runs worker.ServeEcho.
func startMonitor(ctx context.Context, workers *machines, hasEchoes bool) *monitor {
	m := &monitor{workers: workers, usages: map[string]*measure.Usage{}, echoes: map[string]measure.Histogram{}}
	for address, name := range workers.names {
		go func() {
			for m.updateUsage(ctx, address, name); timeutil.Sleep(ctx, usageInterval) == nil; {
				m.updateUsage(ctx, address, name)
			}
		}()
		if hasEchoes {
			go worker.MeasureEchoes(ctx, address, func(latency time.Duration) { m.addEcho(name, latency) })
		}
	}
	return m
}

func (m *monitor) updateUsage(ctx context.Context, address, name string) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	if usage, err := worker.MeasureUsage.Call(ctx, m.workers.client, address, false); err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.usages[name] = usage
	}
}

func (m *monitor) addEcho(name string, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.echoes[name] == nil {
		m.echoes[name] = measure.Histogram{}
	}
	m.echoes[name].AddLatency(latency)
}

// ReadSample implements experiment.Cluster. The check of the history reports a load machine that has failed.
func (m *monitor) ReadSample(ctx context.Context) measure.Sample {
	latencies := measure.NewLatencies()
	var calls sync.WaitGroup
	for _, address := range m.workers.loadAddresses {
		calls.Go(func() {
			if drained, err := worker.DrainLatencies.Call(ctx, m.workers.client, address, false); err == nil {
				m.mutex.Lock()
				defer m.mutex.Unlock()
				latencies.AddLatencies(drained)
			}
		})
	}
	calls.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample := measure.Sample{Latencies: latencies, Usages: maps.Clone(m.usages), Echoes: m.echoes}
	m.echoes = map[string]measure.Histogram{}
	return sample
}
