package experiment

import (
	"context"

	"github.com/pgrekey/pgrekey/test/harness"
)

// MeasureCPUSeconds returns the cumulative CPU time of the cluster's processes, by role.
func MeasureCPUSeconds(ctx context.Context, cluster *harness.Cluster) (map[string]float64, error) {
	measured, err := measureUsage(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return measured.cpuSeconds, nil
}
