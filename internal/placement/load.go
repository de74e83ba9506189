package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/keyspace"
)

// RecentWrite is the last write of a row, observed through its xmin.
type RecentWrite struct {
	ID keyspace.ID
	// Age is the number of transaction ids that the shard has assigned since, at least 1.
	Age int64
}

const (
	// nearestWriteCount is how many of an id's most recent writes determine its rate.
	nearestWriteCount = 32
	// priorWriteCount is the number of observed transactions at which they count
	// as much as the prior, which is that load is proportional to bytes.
	priorWriteCount = 32
)

// EstimateLoad distributes the write transactions per second of one shard over
// ids. writes has the sampled rows of age up to maxAge, and byteSamples is the
// shard's sample of bytes. The result has only Load, and its sum is rate unless both are empty.
//
// A row shows only its last write, so a count over a long window underestimates
// hot rows, and a short window has too few writes of the others. Each id
// therefore gets its own window, which ends at its nearestWriteCount-th write.
func EstimateLoad(writes []RecentWrite, maxAge int64, rate float64, byteSamples []Sample) []Sample {
	writes = slices.Clone(writes)
	slices.SortFunc(writes, func(left, right RecentWrite) int {
		return cmp.Or(cmp.Compare(left.ID, right.ID), cmp.Compare(left.Age, right.Age))
	})
	writes = slices.Compact(writes)
	// A transaction has weight 1 however many ids it wrote, so a past bulk load is not mistaken for traffic.
	idCountsByAge := make(map[int64]float64)
	agesByID := make(map[keyspace.ID][]int64)
	for _, write := range writes {
		idCountsByAge[write.Age]++
		agesByID[write.ID] = append(agesByID[write.ID], write.Age)
	}
	var observed []Sample
	for _, id := range slices.Sorted(maps.Keys(agesByID)) {
		ages, window := agesByID[id], maxAge
		if len(ages) >= nearestWriteCount {
			// For a Poisson process, (k - 1) / (age of the k-th event) is unbiased.
			ages, window = ages[:nearestWriteCount-1], ages[nearestWriteCount-1]
		}
		sample := Sample{ID: id}
		for _, age := range ages {
			sample.Load += 1 / idCountsByAge[age] / float64(window)
		}
		observed = append(observed, sample)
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
