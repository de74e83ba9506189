package replicastep

import (
	"fmt"
	"regexp"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// A timeline has 31 bits: 5 for the layout, 10 for the shard's index and 16 for its elections.
	layoutShift, shardShift = 26, 16
	distinctLayoutCount     = shardmap.DistinctLayoutCount
	// timelineDigitCount is the length of the timeline in a segment's name. The segment's number follows.
	timelineDigitCount = 8
)

var segmentNamePattern = regexp.MustCompile(`^[0-9A-F]{24}$`)

// ComputeFirstTimeline gives each shard its own range of timelines. No two shards
// then have a WAL segment or a history file of the same name, so they can share an archive.
func ComputeFirstTimeline(shard string) uint32 {
	var layoutID, shardIndex uint32
	if _, err := fmt.Sscanf(shard, "shard%d_%d", &layoutID, &shardIndex); err != nil {
		return 1
	}
	return (layoutID-1)%distinctLayoutCount<<layoutShift | shardIndex<<shardShift | 1
}

// ArchiveBounds has names of WAL segments.
type ArchiveBounds struct {
	// FirstPending is the first segment that the previous primary may not have archived, or "" if that is unknown.
	FirstPending string
	// Fork has the end of the standby's WAL. The next timeline's first segment repeats its content.
	Fork string
}

// ChooseInheritedSegments reports for each segment among fileNames, which ascend, whether the standby must archive it after its promotion.
func ChooseInheritedSegments(fileNames []string, bounds ArchiveBounds) map[string]bool {
	isInherited, namesByNumber := map[string]bool{}, map[string]string{}
	for _, name := range fileNames {
		if !segmentNamePattern.MatchString(name) {
			continue
		}
		isInherited[name] = false
		if number := name[timelineDigitCount:]; name < bounds.Fork && number < bounds.Fork[timelineDigitCount:] {
			namesByNumber[number] = name // The file of an earlier timeline is incomplete.
		}
	}
	for _, name := range namesByNumber {
		isInherited[name] = name >= bounds.FirstPending
	}
	return isInherited
}
