package shardmap

// OutageStage says who omits the index shard of an IndexOutage when it stores lookup entries.
type OutageStage string

const (
	// OutageSkipped lets cuts leave the shard's entries in their followers' queues.
	OutageSkipped OutageStage = "skipped"
	// OutageQueued also lets routers put those entries into the queue of the row's shard.
	// It requires that every owner of a range refuses the routers that do not know the outage.
	OutageQueued OutageStage = "queued"
	// OutageRecovering lets nobody omit the shard. The outage ends when the queues of all owners have been flushed.
	OutageRecovering OutageStage = "recovering"
)

// IndexOutage means that a new shard can lack lookup entries of moved ranges, so routers fan out instead of reading it.
// Each missing entry is in the queue of its row's shard. See journal/decisions/absent-index-shard.md.
type IndexOutage struct {
	Stage OutageStage `json:"stage"`
	// Epoch is the epoch at which Stage began.
	Epoch int64 `json:"epoch"`
	// WasQueued is true if a router's map can have OutageQueued for the shard.
	WasQueued bool `json:"was_queued,omitempty"`
}

// GetOutageStage returns the stage of the IndexOutage of shard, or "" if it has none. m may be nil.
func (m *Move) GetOutageStage(shard string) OutageStage {
	if m == nil {
		return ""
	}
	return m.IndexOutages[shard].Stage
}

// CanSkipIndexShard reports whether the new shard may enter OutageSkipped. At most a quarter of the
// shards, or one, has an outage, because an overload must not turn every lookup into a fan-out.
func (m *Move) CanSkipIndexShard(shard string) bool {
	return m.Phase == PhaseStreaming && !m.IsPartial() &&
		(m.GetOutageStage(shard) != "" || !m.IsFullyMoved() && len(m.IndexOutages) < max(1, len(m.Target.Shards)/4))
}

// SetOutageStage makes the IndexOutage of shard enter stage at the epoch of m.
func (m *Map) SetOutageStage(shard string, stage OutageStage) {
	move := m.Move
	if move.IndexOutages == nil {
		move.IndexOutages = map[string]IndexOutage{}
	}
	move.IndexOutages[shard] = IndexOutage{Stage: stage, Epoch: m.Epoch, WasQueued: stage == OutageQueued || move.IndexOutages[shard].WasQueued}
}
