package shardmap

// Restore is the part of a Group that describes the loss of acknowledged commits, as in a restore from a backup.
type Restore struct {
	// IsRestored is true after a restore from a backup, or a failover that can have lost commits.
	IsRestored bool `json:"is_restored,omitempty"`
	// NeedsRepair is true from each such event or unproven restart until the leader has repaired the shard. No router uses the shard meanwhile.
	NeedsRepair bool `json:"needs_repair,omitempty"`
	// IsOnlyUnproven is true if NeedsRepair is true because of unproven restarts alone, so no loss is known.
	IsOnlyUnproven bool `json:"is_only_unproven,omitempty"`
	// RepairID increases with each event that sets NeedsRepair, and with RequireIndexRebuild. A repair or an index rebuild covers only the events before its start.
	RepairID int64 `json:"repair_id,omitempty"`
	// HasRebuiltIndex is true if the leader has stored the shard's lookup entries again since the last of those events.
	HasRebuiltIndex bool `json:"has_rebuilt_index,omitempty"`
	// RepairError is the reason why the last attempt of that repair failed, or "".
	RepairError string `json:"repair_error,omitempty"`
	// RestoredFormatVersion is the earlier format that the running repair has found on the shard, or 0.
	RestoredFormatVersion int `json:"restored_format_version,omitempty"`
	// PartialCommits has what the repairs have found, until the operator acknowledges it.
	PartialCommits []PartialCommit `json:"partial_commits,omitempty"`
}

// PartialCommit says that of at least one transaction on a restored shard and Peer, only one of the two has its part.
type PartialCommit struct {
	Peer string `json:"peer"`
	// Residue is the XOR of the commit tags of these transactions.
	Residue int64 `json:"residue,string"`
	// Parts has all these transactions, or none if some are too old for the shards to identify.
	Parts []CommittedPart `json:"parts,omitempty"`
}

// CommittedPart is the surviving part of a transaction.
type CommittedPart struct {
	Shard string `json:"shard"`
	// TransactionID is the xmin of the rows that the transaction wrote on Shard outside savepoints.
	TransactionID uint32 `json:"transaction_id"`
}

// MarkRestored records that the shard can have lost acknowledged commits, which closes it until its repair.
func (r *Restore) MarkRestored() {
	r.MarkUnproven()
	r.IsRestored, r.IsOnlyUnproven = true, false
}

// MarkUnproven closes the shard until its repair, after a restart without a proof that it has every acknowledged commit.
// A power loss of all its servers leaves the same state as a restore of their last snapshots.
func (r *Restore) MarkUnproven() {
	r.IsOnlyUnproven = !r.IsClosedAfterLoss()
	r.NeedsRepair, r.RepairID, r.HasRebuiltIndex = true, r.RepairID+1, false
}

// IsClosedAfterLoss reports whether MarkRestored was called since the last repair.
func (r *Restore) IsClosedAfterLoss() bool { return r.NeedsRepair && !r.IsOnlyUnproven }

// CanHaveLostCommits reports whether the shard was ever restored, or has ever had an unproven restart.
func (r *Restore) CanHaveLostCommits() bool { return r.IsRestored || r.RepairID > 0 }

// CanLackLookupEntries reports whether routers must not read the shard's part of a lookup index.
func (r *Restore) CanLackLookupEntries() bool { return r.CanHaveLostCommits() && !r.HasRebuiltIndex }

// MergeLosses adds the losses that other, a record of the same shard, describes.
func (r *Restore) MergeLosses(other *Restore) {
	r.HasRebuiltIndex = !r.CanLackLookupEntries() && !other.CanLackLookupEntries() && (r.HasRebuiltIndex || other.HasRebuiltIndex)
	r.IsRestored, r.RepairID = r.IsRestored || other.IsRestored, max(r.RepairID, other.RepairID)
	if other.IsClosedAfterLoss() {
		r.MarkRestored()
	} else if other.NeedsRepair {
		r.MarkUnproven()
	}
}

// RequireIndexRebuild makes CanLackLookupEntries true without closing the shard.
func (r *Restore) RequireIndexRebuild() { r.RepairID, r.HasRebuiltIndex = r.RepairID+1, false }
