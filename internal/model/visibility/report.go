package visibility

import (
	"strconv"
	"strings"
)

// Report describes the cross-shard transactions in one snapshot of one shard.
type Report struct {
	// SharedTags is the XOR of the tags whose peer is a shard of the statement.
	SharedTags int64
	// Digest is the XOR of all tags, so it changes with every cross-shard commit.
	Digest int64
	// OutsideEpoch is the highest map epoch of a transaction with a shard outside the statement.
	// If it exceeds the statement's, that shard can have become an owner of the statement's rows.
	OutsideEpoch int64
	// RelocationDigest changes with every relocation.
	RelocationDigest int64
	// PreparedCount is set only by a probe. RecentCount omits the transactions that are old enough to be in doubt.
	PreparedCount, RecentCount int64
	// ViewDigest is set only by ViewReportFormat.
	ViewDigest int64
	// Snapshot is the text of a pg_snapshot, from the detail of the message. A probe has none.
	Snapshot string
}

// ParseReport returns nil unless text is a report.
func ParseReport(text string) *Report {
	report := &Report{}
	destinations := [...]*int64{
		&report.SharedTags, &report.Digest, &report.OutsideEpoch, &report.RelocationDigest, &report.PreparedCount, &report.RecentCount,
	}
	fields := strings.Fields(text)
	if len(fields) == 5 {
		destinations[4] = &report.ViewDigest
	} else if len(fields) != 4 && len(fields) != len(destinations) {
		return nil
	}
	for index, field := range fields {
		value, err := strconv.ParseInt(field, 10, 64)
		if err != nil {
			return nil
		}
		*destinations[index] = value
	}
	return report
}

// ComputeResidue returns 0 if each transaction is in all or none of the snapshots of reports, which has one for each shard of a statement.
func ComputeResidue(reports []*Report) (residue int64) {
	for _, report := range reports {
		residue ^= report.SharedTags
	}
	return residue
}
