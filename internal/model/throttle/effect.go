package throttle

import "slices"

const (
	// windowLength is the number of busy intervals on each side of a trial.
	windowLength = 2
	// maxTrialCount is the number of trials that an effectEstimator keeps, and trialDecay the weight of each relative to the next.
	maxTrialCount, trialDecay = 12, 0.75
)

// trial has the effect of a rate in bytes per second: the mean of the busy intervals just before and after a quiet one,
// minus the quiet one. Noise that lasts longer than those intervals cancels out.
type trial struct{ effect, rate float64 }

// effectEstimator tells the move's part in one series of excess latencies from the machines' noise. All latencies are in margins.
type effectEstimator struct {
	// window has the last busy intervals.
	window []float64
	// beforeExcess and quietExcess belong to the running trial, which is valid if hasQuietInterval is true.
	beforeExcess, quietExcess float64
	hasQuietInterval          bool
	// trials is oldest first.
	trials []trial
	// testedExcess is the mean of the window at the end of the last trial.
	testedExcess float64
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func (e *effectEstimator) recordBusyInterval(excess float64) {
	e.window = append(e.window[max(0, len(e.window)+1-windowLength):], excess)
}

func (e *effectEstimator) recordQuietInterval(excess float64) {
	e.beforeExcess, e.quietExcess, e.hasQuietInterval = computeMean(e.window), excess, len(e.window) > 0
	e.window = nil
}

// finishTrial records a trial whose busy intervals had rate.
func (e *effectEstimator) finishTrial(rate float64) {
	if e.testedExcess = computeMean(e.window); e.hasQuietInterval && len(e.window) > 0 {
		effect := (e.beforeExcess+e.testedExcess)/2 - e.quietExcess
		e.trials = append(e.trials[max(0, len(e.trials)+1-maxTrialCount):], trial{effect: effect, rate: rate})
	}
	e.hasQuietInterval = false
}

// estimateMeanEffect extrapolates the weighted mean of the trials to rate. There must be a trial.
func (e *effectEstimator) estimateMeanEffect(rate float64) float64 {
	var sum trial
	for _, next := range e.trials {
		sum = trial{effect: trialDecay*sum.effect + next.effect, rate: trialDecay*sum.rate + next.rate}
	}
	return max(0, sum.effect/sum.rate*rate)
}

// estimateMinEffect returns the lowest effect of the last count trials at rate, or 0 if there are fewer.
func (e *effectEstimator) estimateMinEffect(rate float64, count int) float64 {
	if len(e.trials) < count {
		return 0
	}
	var effects []float64
	for _, next := range e.trials[len(e.trials)-count:] {
		effects = append(effects, next.effect/next.rate*rate)
	}
	return max(0, slices.Min(effects))
}

// getMinExcess returns the excess that has lasted for a whole window, or 0.
func (e *effectEstimator) getMinExcess() float64 {
	if len(e.window) < windowLength {
		return 0
	}
	return slices.Min(e.window)
}

// computeUntestedExcess returns how much the latency has risen since the last trial.
func (e *effectEstimator) computeUntestedExcess() float64 {
	return e.getMinExcess() - max(0, e.testedExcess)
}
