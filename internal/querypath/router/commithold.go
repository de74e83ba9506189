package router

import (
	"cmp"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

const releasePortalName = "pgrekey_release"

// commitHold delays new cross-shard commits on the shards of one attempt, on the connections that will run its statement.
type commitHold struct {
	*visibilityCheck
	// reports has the last probe of each shard.
	reports map[string]*visibility.Report
}

// waitForCommits returns when no transaction has committed on only some of shards.
// It acquires every connection first, so that no hold waits for the pool.
func (h *commitHold) waitForCommits(shards []string) error {
	h.reports = map[string]*visibility.Report{}
	if err := h.shards.acquireAllTargets(h.execution, shards); err != nil {
		return err
	}
	var prober visibility.Prober
	for startTime := time.Now(); ; time.Sleep(time.Since(startTime) / 8) {
		reports, err := h.probeShards()
		if err != nil {
			return err
		}
		residue := visibility.ComputeResidue(reports)
		switch prober.EvaluateRound(reports, h.shards.router.lostCommits.explainsResidue(residue), time.Since(startTime)) {
		case visibility.VerdictProbe:
		case visibility.VerdictRun:
			return nil
		case visibility.VerdictRelease:
			return errPartialCommit
		case visibility.VerdictLostCommit:
			return h.acceptLostCommit(residue, shards)
		}
	}
}

func (h *commitHold) probeShards() (reports []*visibility.Report, err error) {
	for _, p := range h.execution.unusedParticipants {
		p.beginBatch()
		p.holdsCommits = true
		p.queueTextStep(visibility.HoldSQL, h.shardSet)
		p.sendBatch()
	}
	for shard, p := range h.execution.unusedParticipants {
		p.drainBatch()
		err = cmp.Or(err, p.getResult())
		reports, h.reports[shard] = append(reports, p.commitReport), p.commitReport
	}
	return reports, err
}

// acceptLostCommit first rules out a deposed primary, which also lacks commits.
func (h *commitHold) acceptLostCommit(residue int64, shards []string) error {
	for _, p := range h.execution.unusedParticipants {
		if err := p.confirmResult(); err != nil {
			return err
		}
	}
	h.shards.router.Logger.Error("a shard has lost its part of a commit, as in a restore from a backup", "shards", shards)
	h.shards.router.lostCommits.addResidue(residue)
	return nil
}

// getReport returns nil if h is nil.
func (h *commitHold) getReport(shard string) *visibility.Report {
	if h == nil {
		return nil
	}
	return h.reports[shard]
}

// releaseUnused releases the participants that did not get the statement, and ends their commitHold.
func (e *execution) releaseUnused() {
	for _, p := range e.unusedParticipants {
		if p.holdsCommits {
			p.beginBatch()
			p.queueHoldRelease()
			p.sendBatch()
		}
	}
	for _, p := range e.unusedParticipants {
		p.drainBatch()
		p.releaseUnlessPinned()
	}
	clear(e.unusedParticipants)
}

// queueHoldRelease goes between the Bind of the client's statement, which plans it, and its Execute. A SELECT has its snapshot
// by then. A write takes it next, while a released transaction still needs two round trips to commit.
func (p *participant) queueHoldRelease() {
	if !p.holdsCommits {
		return
	}
	p.connection.QueueBind(releasePortalName, pool.Statement{SQL: visibility.ReleaseSQL}, &pgwire.Arguments{})
	p.connection.QueueExecute(releasePortalName, 0)
	p.connection.QueueClosePortal(releasePortalName)
	p.holdReleaseStep = p.stepCount
	p.stepCount++
}

const maxLostResidueCount = 4096

// lostCommits has the residues that are known to be permanent. They depend on which shards a statement combines.
type lostCommits struct {
	mutex    sync.Mutex
	residues map[int64]bool
}

func (l *lostCommits) explainsResidue(residue int64) bool {
	if residue == 0 {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.residues[residue]
}

func (l *lostCommits) addResidue(residue int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.residues == nil || len(l.residues) == maxLostResidueCount {
		l.residues = map[int64]bool{}
	}
	l.residues[residue] = true
}
