package measure

import (
	"context"
	"sort"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const (
	// sampleInterval is the resolution at which requests are assigned to intervals, by their reply time.
	sampleInterval = 250 * time.Millisecond
	// stallLimitMS is the latency above which a request is part of a Stall.
	stallLimitMS = 100
	// stallMargin extends a Stall, so that it spans two usages of each machine.
	stallMargin = time.Second
)

// Sample has what happened since the previous sample. Its maps are indexed by the name of a machine.
type Sample struct {
	Latencies *Latencies
	// Usages has the newest usage of each machine. A machine that does not answer keeps its last one.
	Usages map[string]*Usage
	// Echoes has the round trips of a TCP echo.
	Echoes map[string]Histogram
	time   history.Time
}

// Sampler collects samples. It is safe for concurrent use.
type Sampler struct {
	readSample func(context.Context) Sample
	mutex      sync.Mutex
	samples    []Sample
}

// StartSampler calls readSample periodically until ctx ends.
func StartSampler(ctx context.Context, readSample func(context.Context) Sample) *Sampler {
	s := &Sampler{readSample: readSample}
	go func() {
		for timeutil.Sleep(ctx, sampleInterval) == nil {
			s.TakeSample(ctx)
		}
	}()
	return s
}

// TakeSample takes one more sample, and returns its time.
func (s *Sampler) TakeSample(ctx context.Context) history.Time {
	sample := s.readSample(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sample.time = history.GetTime()
	s.samples = append(s.samples, sample)
	return sample.time
}

// selectSamples returns the samples in (start, end], after one that has only the usages at start.
func (s *Sampler) selectSamples(start, end history.Time) []Sample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	countUntil := func(limit history.Time) int {
		return sort.Search(len(s.samples), func(index int) bool { return s.samples[index].time > limit })
	}
	firstIndex, initial := countUntil(start), Sample{Latencies: NewLatencies(), time: start}
	if firstIndex > 0 {
		initial.Usages = s.samples[firstIndex-1].Usages
	}
	return append([]Sample{initial}, s.samples[firstIndex:max(countUntil(end), firstIndex)]...)
}

// MeasureInterval summarizes the samples in (start, end].
func (s *Sampler) MeasureInterval(start, end history.Time) Interval {
	return summarizeSamples(time.Duration(end-start), s.selectSamples(start, end))
}

// Stall is a period in which requests took over 100 ms. Its Interval has a margin on both sides.
type Stall struct {
	StartTime history.Time `json:"start_time"`
	EndTime   history.Time `json:"end_time"`
	Interval
}

// FindStalls returns the stalls in (start, end]. Those that overlap are merged.
func (s *Sampler) FindStalls(start, end history.Time) (stalls []Stall) {
	for _, sample := range s.selectSamples(start, end) {
		longestMS := sample.Latencies.ComputePercentiles().All.Max
		if longestMS <= stallLimitMS {
			continue
		}
		stall := Stall{StartTime: sample.time - int64(sampleInterval) - int64(longestMS*float64(time.Millisecond)), EndTime: sample.time}
		for len(stalls) > 0 && stalls[len(stalls)-1].EndTime >= stall.StartTime {
			stall.StartTime, stalls = min(stall.StartTime, stalls[len(stalls)-1].StartTime), stalls[:len(stalls)-1]
		}
		stalls = append(stalls, stall)
	}
	for index, stall := range stalls {
		stalls[index].Interval = s.MeasureInterval(stall.StartTime-int64(stallMargin), stall.EndTime+int64(stallMargin))
	}
	return stalls
}
