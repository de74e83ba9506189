package placement

import "github.com/pgrekey/pgrekey/internal/model/keyspace"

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
// journal/decisions/load-sampling.md compares the alternatives.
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
		observed[index] = Sample{ID: write.ID, Weight: Weight{Load: ageWeight / idCountsByAge[write.Age]}}
	}
	return blendWithPrior(observed, len(idCountsByAge), rate, byteSamples)
}

// DistributeLoad is EstimateLoad for the ids of consecutive transactions, one each, which need no weights.
func DistributeLoad(ids []keyspace.ID, rate float64, byteSamples []Sample) []Sample {
	observed := make([]Sample, len(ids))
	for index, id := range ids {
		observed[index] = Sample{ID: id, Weight: Weight{Load: 1}}
	}
	return blendWithPrior(observed, len(ids), rate, byteSamples)
}

// blendWithPrior divides rate between the independent observations of transactionCount transactions and byteSamples.
func blendWithPrior(observed []Sample, transactionCount int, rate float64, byteSamples []Sample) []Sample {
	for index := range observed {
		observed[index].Variance.Load = observed[index].Load * observed[index].Load
	}
	totalBytes := SumWeights(byteSamples).Bytes
	if totalBytes == 0 {
		return scaleLoad(observed, rate)
	}
	prior := make([]Sample, len(byteSamples))
	for index, sample := range byteSamples {
		prior[index] = Sample{ID: sample.ID, Weight: Weight{Load: sample.Bytes}}
	}
	priorRate := rate * priorWriteCount / float64(priorWriteCount+transactionCount)
	return append(scaleLoad(observed, rate-priorRate), scaleLoad(mergeEqualIDs(prior), priorRate)...)
}

// scaleLoad multiplies the Load of samples so that its sum is totalLoad.
func scaleLoad(samples []Sample, totalLoad float64) []Sample {
	factor := totalLoad / SumWeights(samples).Load
	for index := range samples {
		samples[index].Load *= factor
		samples[index].Variance.Load *= factor * factor
	}
	return samples
}
