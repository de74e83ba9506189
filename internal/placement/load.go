package placement

import "github.com/pgrekey/pgrekey/internal/keyspace"

// RecentWrite is the last write of a row, observed through its xmin.
type RecentWrite struct {
	ID keyspace.ID
	// Age is the number of transaction ids that the shard has assigned since, at least 1.
	Age int64
}

const (
	// ageOffsetDivisor sets how much more the newest write weighs than the oldest: 9 times.
	ageOffsetDivisor = 8
	// priorWriteCount is the number of observed transactions at which they count
	// as much as the prior, which is that load is proportional to bytes.
	priorWriteCount = 32
)

// EstimateLoad distributes rate, the write transactions per second of one shard,
// over ids. writes has the distinct recent writes in a sample of the shard's rows,
// and byteSamples is its sample of bytes. The result has only Load, and its sum is
// rate unless both are empty.
//
// A row shows only its last write, so a long window underestimates hot rows, and a
// short one has too few writes. A weight that falls with age combines both.
// journal/load-sampling.md compares the alternatives.
func EstimateLoad(writes []RecentWrite, rate float64, byteSamples []Sample) []Sample {
	// A transaction has the same weight however many ids it wrote, so a past bulk load is not mistaken for traffic.
	idCountsByAge := make(map[int64]float64)
	var maxAge int64
	for _, write := range writes {
		idCountsByAge[write.Age]++
		maxAge = max(maxAge, write.Age)
	}
	observed := make([]Sample, len(writes))
	for index, write := range writes {
		ageWeight := 1 / (float64(write.Age) + float64(maxAge)/ageOffsetDivisor)
		observed[index] = Sample{write.ID, Weight{Load: ageWeight / idCountsByAge[write.Age]}}
	}

	totalBytes := SumWeights(byteSamples).Bytes
	if totalBytes == 0 {
		return scaleLoad(observed, rate)
	}
	prior := make([]Sample, len(byteSamples))
	for index, sample := range byteSamples {
		prior[index] = Sample{sample.ID, Weight{Load: sample.Bytes}}
	}
	priorRate := rate * priorWriteCount / float64(priorWriteCount+len(idCountsByAge))
	return append(scaleLoad(observed, rate-priorRate), scaleLoad(mergeEqualIDs(prior), priorRate)...)
}

// scaleLoad multiplies the Load of samples so that its sum is totalLoad.
func scaleLoad(samples []Sample, totalLoad float64) []Sample {
	factor := totalLoad / SumWeights(samples).Load
	for index := range samples {
		samples[index].Load *= factor
	}
	return samples
}
