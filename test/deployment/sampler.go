package deployment

import (
	"context"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/history"
)

const (
	// latencyInterval is the resolution at which requests are assigned to phases, by their reply time.
	latencyInterval  = 250 * time.Millisecond
	usageInterval    = 2 * time.Second
	usageTimeout     = 5 * time.Second
	progressInterval = 5 * time.Second
)

// sample has the requests that finished between the previous sample and time.
type sample struct {
	time      history.Time
	latencies *worker.Latencies
	// usages has the newest usage of each machine, by address.
	usages map[string]*worker.Usage
}

// sampler polls the workers. A machine that does not answer keeps its last usage.
type sampler struct {
	machines *machines
	mutex    sync.Mutex
	usages   map[string]*worker.Usage
	samples  []sample
}

// startSampler samples until ctx ends, and writes a line to progress at each progressInterval.
func startSampler(ctx context.Context, m *machines, progress io.Writer) *sampler {
	s := &sampler{machines: m, usages: map[string]*worker.Usage{}}
	for address := range m.kinds {
		go func() {
			for s.updateUsage(ctx, address); timeutil.Sleep(ctx, usageInterval) == nil; {
				s.updateUsage(ctx, address)
			}
		}()
	}
	go func() {
		for lineTime := history.GetTime(); timeutil.Sleep(ctx, latencyInterval) == nil; {
			if now := s.takeSample(ctx); now-lineTime >= int64(progressInterval) {
				reportProgress(progress, "  %s", s.measureInterval(lineTime, now).formatLine())
				lineTime = now
			}
		}
	}()
	return s
}

func (s *sampler) updateUsage(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	if usage, err := worker.MeasureUsage.Call(ctx, s.machines.client, address, false); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.usages = maps.Clone(s.usages) // Samples share the previous map.
		s.usages[address] = usage
	}
}

// takeSample returns the time of the new sample. The final check reports a load machine that has failed.
func (s *sampler) takeSample(ctx context.Context) history.Time {
	latencies := worker.NewLatencies()
	var calls sync.WaitGroup
	for _, address := range s.machines.loadAddresses {
		calls.Go(func() {
			if drained, err := worker.DrainLatencies.Call(ctx, s.machines.client, address, false); err == nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				latencies.AddLatencies(drained)
			}
		})
	}
	calls.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples, sample{time: history.GetTime(), latencies: latencies, usages: s.usages})
	return s.samples[len(s.samples)-1].time
}

// measureInterval summarizes the samples in (start, end].
func (s *sampler) measureInterval(start, end history.Time) Interval {
	s.mutex.Lock()
	samples := s.samples
	s.mutex.Unlock()
	var selected []sample
	for _, candidate := range samples {
		if candidate.time <= start {
			selected = append(selected[:0], sample{time: candidate.time, latencies: worker.NewLatencies(), usages: candidate.usages})
		} else if candidate.time <= end {
			selected = append(selected, candidate)
		}
	}
	return summarizeSamples(time.Duration(end-start), selected, s.machines.kinds)
}
