package postgres

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// ParseTimelineHistory returns the position at which each ancestor timeline of a history file ends.
// An entry is a timeline, a position and a reason. Other lines are empty or comments.
func ParseTimelineHistory(content string) map[uint32]walpos.LSN {
	timelineEnds := map[uint32]walpos.LSN{}
	for line := range strings.Lines(content) {
		var timeline, high, low uint32
		if _, err := fmt.Sscanf(line, "%d %X/%X", &timeline, &high, &low); err == nil {
			timelineEnds[timeline] = walpos.LSN(high)<<32 | walpos.LSN(low)
		}
	}
	return timelineEnds
}
