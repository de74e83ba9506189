package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// One fault in overlapInterval is joined by a second one.
	overlapInterval = 4
	// A fault lasts long enough to exceed each limit if the cluster only waits for its end.
	minFaultDuration = 500 * time.Millisecond
	maxFaultDuration = 3 * time.Second
	silenceDuration  = 4 * time.Second
	// crashDuration lets the cluster notice a crash before its health is checked.
	crashDuration = 500 * time.Millisecond
)

// step is a script of commands, and the faults that hit it.
type step struct {
	script string
	// isTriggered accepts the states of the move from which the faults are due.
	isTriggered func(*shardmap.Move) bool
	// delay is the time from the trigger to the first fault.
	delay    time.Duration
	duration time.Duration
	// failpoint, if set, replaces the trigger and is the first fault.
	failpoint       string
	failpointAction Action
	injections      []*injection
}

// IsAbortSeed reports whether the move of seed ends in an abort. The others end in a retirement.
func IsAbortSeed(seed uint64) bool { return seed%3 == 0 }

func hasBegun(*shardmap.Move) bool    { return true }
func hasCut(move *shardmap.Move) bool { return move.Cut != nil }

func hasOpenRequest(move *shardmap.Move) bool { return move.Request != nil && !move.Request.IsDone }

func hasPrepared(move *shardmap.Move) bool {
	return move.Phase != shardmap.PhaseProvisioning && move.Phase != shardmap.PhasePreparing
}

func isEnding(move *shardmap.Move) bool {
	return move.Phase == shardmap.PhaseAborting || move.Phase == shardmap.PhasePurging || move.Phase == shardmap.PhaseRetiring
}

// planner draws the steps of one move. The seed fixes the commands, the faults, their delays and
// the random choice of their targets. It cannot fix which replica is a primary or how processes interleave.
type planner struct {
	random *rand.Rand
	kinds  []Kind
	steps  []*step
}

// choosePartialFlags returns the flags of the partial move of seed, which follows a re-key. The split replaces a shard that stores lookup entries.
func choosePartialFlags(seed uint64) string {
	if seed%2 == 0 {
		return " --add-shards 1"
	}
	return " --source-shards shard2_001 --shards 2"
}

// planMove appends startFlags to each `start`.
func planMove(seed uint64, kinds []Kind, startFlags string) []*step {
	p := &planner{random: rand.New(rand.NewPCG(seed, 0))}
	for _, kind := range kinds {
		p.kinds = append(p.kinds, slices.Repeat([]Kind{kind}, 1+kind.extraWeight)...)
	}
	const millisecond = time.Millisecond
	// The pause keeps the short copy from ending during the first fault.
	p.addStep("start"+startFlags+"; pause", hasBegun, 1500*millisecond)
	p.addStep("sleep 300ms", hasPrepared, 300*millisecond)
	p.addStep("resume; start --wait"+startFlags, func(move *shardmap.Move) bool { return !move.IsPaused }, 400*millisecond)
	p.addStep("verify", hasOpenRequest, 100*millisecond)
	p.addStep("cutover --percent 30", hasCut, 30*millisecond)
	p.addFailpointStep("cutover --percent 60")
	p.addStep("verify", hasOpenRequest, 100*millisecond)
	if p.random.IntN(2) == 0 {
		p.addFailpointStep("rollback")
	} else {
		p.addStep("rollback", hasCut, 30*millisecond)
	}
	p.addStep("cutover --percent 40", hasCut, 30*millisecond)
	lastPercent, lastScript := 100, "retire --yes"
	if IsAbortSeed(seed) {
		lastPercent, lastScript = chooseElement(p.random, []int{50, 75, 100}), "abort"
	}
	p.addStep(fmt.Sprintf("cutover --percent %d", lastPercent), hasCut, 30*millisecond)
	if p.random.IntN(2) == 0 {
		p.addStep(lastScript, hasOpenRequest, 150*millisecond)
	} else {
		p.addStep(lastScript, isEnding, 20*millisecond)
	}
	return p.steps
}

func (p *planner) addStep(script string, isTriggered func(*shardmap.Move) bool, maxDelay time.Duration) {
	next := &step{script: script, isTriggered: isTriggered, delay: chooseDuration(p.random, 0, maxDelay)}
	first := p.drawInjection(p.kinds)
	next.injections, next.duration = []*injection{first}, chooseDuration(p.random, minFaultDuration, maxFaultDuration)
	secondKinds := slices.DeleteFunc(slices.Clone(p.kinds), func(kind Kind) bool { return kind.isDiskLoss })
	switch {
	case p.random.IntN(overlapInterval) == 0 && len(secondKinds) > 0:
		next.injections = append(next.injections, p.drawInjection(secondKinds))
	case first.isCrash:
		next.duration = crashDuration
	case first.Class == ClassPrimarySilence || first.isSilence:
		next.duration = silenceDuration
	}
	p.steps = append(p.steps, next)
}

func (p *planner) addFailpointStep(script string) {
	next := &step{script: script, failpoint: chooseElement(p.random, CutFailpoints), failpointAction: ActionKill, duration: crashDuration}
	if p.random.IntN(2) == 0 {
		next.failpointAction, next.duration = ActionStop, maxFaultDuration
	}
	p.steps = append(p.steps, next)
}

func (p *planner) drawInjection(kinds []Kind) *injection {
	return &injection{Kind: chooseElement(p.random, kinds), random: rand.New(rand.NewPCG(p.random.Uint64(), 0))}
}

func needsHostDisks(steps []*step) bool {
	return slices.ContainsFunc(steps, func(s *step) bool {
		return slices.ContainsFunc(s.injections, func(i *injection) bool { return i.Name == kindFillDisk })
	})
}
