package bootstrap

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
)

// RunAudited calls run with an entry in the audit log. command must not contain a secret.
func (s *Session) RunAudited(ctx context.Context, command string, run func() error) error {
	return eventlog.RunAction(ctx, s.store, eventlog.Action{Operator: eventlog.GetOperator(), Command: command}, func() (int64, error) {
		return 0, run()
	})
}
