package api

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
)

const healthPath = "/v1/health"

// GetHealth is workflow.Workflow.GetHealth.
func (c *Client) GetHealth(ctx context.Context) (report *health.Report, err error) {
	err = c.retryCall(ctx, func() error { return c.postJSON(ctx, healthPath, attemptTimeout, command[struct{}]{}, &report) })
	return report, err
}
