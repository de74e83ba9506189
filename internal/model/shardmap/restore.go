package shardmap

// Restore is the part of a Group that describes the loss of acknowledged commits, as in a restore from a backup.
type Restore struct {
	// IsRestored is true after a restore from a backup, or a failover that can have lost commits.
	// The shard can then lack the lookup entries of other shards' rows.
	IsRestored bool `json:"is_restored,omitempty"`
	// NeedsRepair is true from each such event until the leader has repaired the shard. No router uses the shard meanwhile.
	NeedsRepair bool `json:"needs_repair,omitempty"`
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
func (r *Restore) MarkRestored() { r.IsRestored, r.NeedsRepair = true, true }
