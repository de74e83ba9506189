package health

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// applyRestore adds what group says about restores to a shard of a Report.
func (s *Shard) applyRestore(group *shardmap.Group) {
	s.RepairError, s.PartialCommits, s.HasArchiveGap = group.RepairError, group.PartialCommits, group.HasArchiveGap
	switch {
	case s.State == StateNoPrimary, s.State == StateNoQuorum:
	case group.NeedsRepair:
		s.State = StateRepairing
	case len(s.PartialCommits) > 0:
		s.State = StateInconsistent
	}
}

// FormatPartialCommits continues a sentence that names the restored shard.
func FormatPartialCommits(partialCommits []shardmap.PartialCommit) string {
	var texts []string
	for _, partial := range partialCommits {
		var parts []string
		for _, part := range partial.Parts {
			parts = append(parts, fmt.Sprintf("xmin %d on %s", part.TransactionID, part.Shard))
		}
		text := "with " + partial.Peer
		if len(parts) > 0 {
			text += " (" + strings.Join(parts, ", ") + ")"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}

func (r *Report) describePartialCommits() string {
	var texts []string
	for _, shard := range r.Shards {
		if len(shard.PartialCommits) > 0 {
			texts = append(texts, fmt.Sprintf("the restore of %s has left partial transactions %s", shard.Name, FormatPartialCommits(shard.PartialCommits)))
		}
	}
	if len(texts) == 0 {
		return ""
	}
	return joinTexts(texts) + "; correct their rows, and run `pgrekey cluster acknowledge`"
}

func (r *Report) describeArchiveGaps() string {
	var texts []string
	for _, shard := range r.Shards {
		if shard.HasArchiveGap {
			texts = append(texts, "the WAL archive of "+shard.Name+" can have a gap, so take a base backup of its primary")
		}
	}
	return joinTexts(texts)
}
