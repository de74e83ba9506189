package bulkread

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailureLog_ReachesThePrimaryForDoublingIntervals(t *testing.T) {
	t.Parallel()
	var standbys []Server
	for index := range 8 {
		standbys = append(standbys, Server{Address: strconv.Itoa(index), IsStandby: true})
		for _, attemptDuration := range []time.Duration{time.Millisecond, 4 * time.Second, 40 * time.Second} {
			log, now := &failureLog{}, time.Now()
			for expected := minFailureRetention; expected < 5*time.Minute; expected *= 2 {
				for attemptCount := 0; log.chooseServer(Server{}, standbys, now).IsStandby; attemptCount++ {
					require.Less(t, attemptCount, max(len(standbys), maxTotalFailureCount))
					log.addFailure(log.chooseServer(Server{}, standbys, now), now, now.Add(attemptDuration))
					now = now.Add(attemptDuration)
				}
				now = now.Add(expected)
				require.False(t, log.chooseServer(Server{}, standbys, now.Add(-time.Second)).IsStandby)
				require.True(t, log.chooseServer(Server{}, standbys, now).IsStandby)
			}
		}
	}
}
