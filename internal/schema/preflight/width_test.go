package preflight

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReport_CheckConnections(t *testing.T) {
	for name, testCase := range map[string]struct {
		limits          ServerLimits
		routerCount     int
		expectedProblem string
	}{
		"many direct sessions":     {ServerLimits{MaxConnectionCount: 100, DirectSessionCount: 70, RoutedSessionCounts: []int{9}}, 1, ""},
		"a role on each router":    {ServerLimits{MaxConnectionCount: 300, RoutedSessionCounts: slices.Repeat([]int{4}, 20)}, 20, ""},
		"all roles on all routers": {ServerLimits{MaxConnectionCount: 200, RoutedSessionCounts: []int{100, 60}}, 50, "the move needs 214"},
	} {
		var findings report
		findings.checkConnections("shard", testCase.limits, testCase.routerCount, testCase.limits.countRolePools(testCase.routerCount))
		if testCase.expectedProblem == "" {
			require.NoError(t, findings.getRefusal(), name)
		} else {
			require.ErrorContains(t, findings.getRefusal(), testCase.expectedProblem, name)
		}
	}
}
