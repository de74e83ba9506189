package api

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	healthPath = "/v1/health"
	usagePath  = "/v1/usage"
)

// GetHealth is workflow.Workflow.GetHealth.
func (c *Client) GetHealth(ctx context.Context) (report *health.Report, err error) {
	err = c.retryCall(ctx, func() error { return c.postJSON(ctx, healthPath, attemptTimeout, command[struct{}]{}, &report) })
	return report, err
}

// MeasureUsage is workflow.Workflow.MeasureUsage. It makes one attempt, so that a lost shard does not delay a status.
func (c *Client) MeasureUsage(ctx context.Context) (usage *preflight.Usage, err error) {
	err = c.postJSON(ctx, usagePath, planTimeout, command[struct{}]{}, &usage)
	return usage, err
}
