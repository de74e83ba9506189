package mover

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBuildGate_AdmitBuild(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		gate := newBuildGate()
		requireWait := func(expected time.Duration, hasIdleCores bool) (finish func()) {
			startTime := time.Now()
			finish, err := gate.admitBuild(t.Context(), func() bool { return hasIdleCores })
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(startTime))
			return finish
		}
		requireWait(0, false)
		requireWait(buildSampleCount*buildSampleInterval, true)()
		requireWait(0, true)()
		requireWait(minBuildTimeout, false)
		requireWait(2*minBuildTimeout, false)
	})
}
