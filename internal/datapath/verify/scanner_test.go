package verify

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanner_WaitForCopy(t *testing.T) {
	t.Parallel()
	const totalBytes, scannedBytes = 10 * copyLeadBytes, copyLeadBytes
	for name, test := range map[string]struct {
		// The copy is level with the scan until copyDelay has passed, and then leadBytes ahead.
		copyDelay, expectedWait  time.Duration
		leadBytes, expectedBytes int64
	}{
		"fast":     {time.Second, time.Second, copyLeadBytes, copyLeadBytes},
		"slow":     {time.Second, maxCopyWait, 1, 1},
		"stalled":  {time.Minute, time.Minute, 1, 1},
		"finished": {time.Second, time.Second, totalBytes - scannedBytes, math.MaxInt64},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			scanner := &Scanner{CountUncopiedBytes: func() int64 {
				if time.Since(startTime) < test.copyDelay {
					return totalBytes - scannedBytes
				}
				return totalBytes - scannedBytes - test.leadBytes
			}}
			scanner.TotalBytes.Store(totalBytes)
			scanner.ScannedBytes.Store(scannedBytes)
			require.NoError(t, scanner.waitForCopy(t.Context()))
			require.Equal(t, test.expectedWait, time.Since(startTime), name)
			require.Equal(t, test.expectedBytes, scanner.allowedBytes, name)
		})
	}
}
