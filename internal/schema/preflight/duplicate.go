package preflight

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// checkSavedDuplicates refuses a shard with rows that an abort has saved, which a move would leave behind.
func (s *source) checkSavedDuplicates(ctx context.Context) error {
	rowCount, err := fence.CountDuplicates(ctx, s.adminConn)
	if rowCount > 0 {
		s.unsupported = append(s.unsupported, refusal.Problem{Reason: fence.DescribeDuplicates(rowCount), Remedy: fence.DuplicateRemedy})
	}
	return err
}
