package router

import (
	"sync"
	"time"
)

// A transaction that commits after a lookup can be visible on a shard of the statement, and have rows on a shard that the lookup
// ruled out. So the lookup is repeated, unless each shard has the visibility.Report.Digest that it had before it.

// minStableDigestAge is the age from which a write relies on a digest, instead of spending a round trip on its COMMIT.
const minStableDigestAge = time.Second

// observedDigest is a shard's digest, and a time at which it had committed those transactions. The zero value is true of every shard.
type observedDigest struct {
	digest int64
	time   time.Time
}

// shardDigests has an observedDigest for each shard.
type shardDigests struct{ byShard sync.Map }

// commitDigests has the digests of all cross-shard transactions, and those of the relocations among them.
type commitDigests struct {
	shardDigests
	relocations shardDigests
}

// observeDigest reports whether shard may have reached digest at or after startTime.
func (d *shardDigests) observeDigest(shard string, digest int64, startTime time.Time) (isNew bool) {
	observed := d.getDigest(shard)
	if digest != observed.digest {
		d.byShard.Store(shard, observedDigest{digest, time.Now()})
		return true
	}
	return !observed.time.Before(startTime)
}

func (d *shardDigests) getDigest(shard string) observedDigest {
	stored, _ := d.byShard.Load(shard)
	observed, _ := stored.(observedDigest)
	return observed
}

// observeReports reports whether one of participants may show a cross-shard transaction that committed after lookupTime.
func (d *commitDigests) observeReports(participants []*participant, lookupTime time.Time) (hasNewCommit bool) {
	for _, p := range participants {
		if p.commitReport == nil || d.observeDigest(p.shard, p.commitReport.Digest, lookupTime) {
			hasNewCommit = true
		}
	}
	return hasNewCommit
}
