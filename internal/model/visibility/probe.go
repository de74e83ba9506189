package visibility

import "time"

// MaxHoldDuration is the time after which a router stops probing. A writer waits only a little longer.
const MaxHoldDuration = 250 * time.Millisecond

// Verdict says what follows a round of probes.
type Verdict int

const (
	// VerdictProbe asks for another round.
	VerdictProbe Verdict = iota
	// VerdictRun means that the statement is likely to get consistent snapshots now.
	VerdictRun
	// VerdictRelease means that a partly committed transaction is not finishing, so the hold only delays the others.
	VerdictRelease
	// VerdictLostCommit means that the residue is permanent: a shard has lost a commit, as in a restore from a backup.
	VerdictLostCommit
)

// Prober evaluates the rounds of probes of one hold.
type Prober struct {
	residue int64
	// idleRoundCount is the number of consecutive rounds with that residue and no prepared transaction.
	idleRoundCount int
}

// lostCommitRoundCount proves a loss. A transaction that one shard shows in the first round is prepared or committed on the
// others. If the second round finds none prepared, the snapshots of the third contain it, which changes the residue.
const lostCommitRoundCount = 3

// EvaluateRound takes one report for each shard. isConsistent says whether their residue is zero or known to be permanent.
func (p *Prober) EvaluateRound(reports []*Report, isConsistent bool, elapsed time.Duration) Verdict {
	var preparedCount, recentCount int64
	for _, report := range reports {
		preparedCount, recentCount = preparedCount+report.PreparedCount, recentCount+report.RecentCount
	}
	residue := ComputeResidue(reports)
	isUnchanged := residue == p.residue
	p.residue = residue
	if !isUnchanged || preparedCount > 0 {
		p.idleRoundCount = 0
	}
	if preparedCount == 0 {
		p.idleRoundCount++
	}
	switch isExpired := elapsed >= MaxHoldDuration; {
	case isConsistent && (recentCount == 0 || isExpired):
		return VerdictRun
	case p.idleRoundCount == lostCommitRoundCount:
		return VerdictLostCommit
	case isExpired, isUnchanged && preparedCount > 0 && recentCount == 0:
		return VerdictRelease
	}
	return VerdictProbe
}
