package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

func TestReport_CheckTableCount(t *testing.T) {
	t.Parallel()
	var findings report
	findings.checkTableCount(make([]catalog.Table, maxTableCount))
	require.NoError(t, findings.getRefusal())
	findings.checkTableCount(make([]catalog.Table, maxTableCount+1))
	require.ErrorContains(t, findings.getRefusal(), "a move can have at most 6000")
}
