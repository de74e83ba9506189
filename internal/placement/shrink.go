package placement

import (
	"math"

	"github.com/pgrekey/pgrekey/internal/keyspace"
)

const (
	// maxShrunkCount is the number of observed writes from which a tenant's own count is accurate enough.
	maxShrunkCount = 100
	// The candidate rates are (index * rateGridStep)² writes, which is half a standard error apart.
	rateGridStep   = 0.25
	rateGridLength = 48
	iterationCount = 100
)

// ShrinkLoad corrects the Load of samples in place for regression to the mean, and keeps its sum.
//
// Packing fills the shard of a busy tenant with the tenants that were written least, and in a
// short sample most of those were only unlucky. So each tenant with few writes gets its expected
// rate given its count, under the distribution of rates that best explains all tenants' counts.
func ShrinkLoad(samples []Sample) {
	tenantLoads := map[keyspace.ID]float64{}
	var totalLoad, totalVariance float64
	for _, sample := range samples {
		tenantLoads[GetTenantStart(sample.ID)] += sample.Load
		totalLoad, totalVariance = totalLoad+sample.Load, totalVariance+sample.Variance.Load
	}
	if totalVariance == 0 {
		return
	}
	loadPerWrite := totalVariance / totalLoad
	countWrites := func(load float64) int { return int(min(math.Round(load/loadPerWrite), maxShrunkCount)) }
	var tenantCounts [maxShrunkCount]float64
	var shrunkLoad, expectedWriteCount float64
	for _, load := range tenantLoads {
		if writeCount := countWrites(load); load > 0 && writeCount < maxShrunkCount {
			tenantCounts[writeCount], shrunkLoad = tenantCounts[writeCount]+1, shrunkLoad+load
		}
	}
	rates := estimateRates(&tenantCounts)
	for writeCount, tenantCount := range tenantCounts {
		expectedWriteCount += tenantCount * rates[writeCount]
	}
	for index := range samples {
		load := tenantLoads[GetTenantStart(samples[index].ID)]
		if writeCount := countWrites(load); load > 0 && writeCount < maxShrunkCount {
			samples[index].Load *= shrunkLoad * rates[writeCount] / expectedWriteCount / load
		}
	}
}

// estimateRates returns the posterior mean of a Poisson rate for each count that tenantCounts has.
// The prior is the maximum-likelihood mixture over a grid of rates, found by expectation maximization.
func estimateRates(tenantCounts *[maxShrunkCount]float64) (rates [maxShrunkCount]float64) {
	var gridRates, prior [rateGridLength]float64
	var likelihoods [maxShrunkCount][rateGridLength]float64
	for index := range gridRates {
		gridRates[index], prior[index] = math.Pow((float64(index)+0.5)*rateGridStep, 2), 1
		likelihood := math.Exp(-gridRates[index])
		for writeCount := range likelihoods {
			likelihoods[writeCount][index] = likelihood
			likelihood *= gridRates[index] / float64(writeCount+1)
		}
	}
	for range iterationCount {
		var nextPrior [rateGridLength]float64
		for writeCount, tenantCount := range tenantCounts {
			if tenantCount == 0 {
				continue
			}
			var evidence float64
			for index, weight := range prior {
				evidence += weight * likelihoods[writeCount][index]
			}
			rates[writeCount] = 0
			for index, weight := range prior {
				posterior := weight * likelihoods[writeCount][index] / evidence
				nextPrior[index] += tenantCount * posterior
				rates[writeCount] += posterior * gridRates[index]
			}
		}
		prior = nextPrior
	}
	return rates
}
