package attach

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A synchronous standby that the DSN omits can acknowledge commits that a promoted server lacks.
// It can do so while no leader probes the primary, so the names in synchronous_standby_names count too, and not only the connections.

// maxProbeGap is the longest time between the starts of two probes in which no standby is assumed to have connected and acknowledged.
const maxProbeGap = 2 * serverProbeInterval

var standbyNamePattern = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)

// listConfiguredNames returns the first word of each name in synchronous_standby_names, in lower case.
func (p *probe) listConfiguredNames() (names []string) {
	for _, name := range standbyNamePattern.FindAllString(standbyCountPattern.ReplaceAllString(p.SynchronousStandbyNames, ""), -1) {
		firstWord, _, _ := strings.Cut(strings.Trim(name, `"`), " ")
		names = append(names, strings.ToLower(firstWord))
	}
	return names
}

// describeUnlistedNames updates known by the probe of a primary. listedNames is the argument of countUnlistedStandbys.
func (p *probe) describeUnlistedNames(known shardmap.UnlistedNames, listedNames []string) shardmap.UnlistedNames {
	configuredNames, names := p.listConfiguredNames(), slices.Clone(known.SeenNames)
	if p.countUnlistedStandbys(listedNames) > 0 {
		names = append(names, p.CountedStandbyNames...)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.Contains(listedNames, name) || !slices.Contains(configuredNames, strings.ToLower(name))
	})
	slices.Sort(names)
	// One name can be the primary's own, so that all servers have the same setting.
	return shardmap.UnlistedNames{SeenNames: slices.Compact(names), SurplusCount: max(len(configuredNames)-len(listedNames)-1, 0)}
}

// probeTimes has the start of the last successful probe of a server, and that of the first failed one since.
type probeTimes struct{ successTime, failureTime time.Time }

func (m *Monitor) recordProbeTime(address string, startTime time.Time, err error) {
	stored, _ := m.probeTimes.Load(address)
	if times, _ := stored.(probeTimes); err == nil {
		m.probeTimes.Store(address, probeTimes{successTime: startTime})
	} else if times.failureTime.IsZero() {
		m.probeTimes.Store(address, probeTimes{successTime: times.successTime, failureTime: startTime})
	}
}

// countPossibleUnlistedStandbys returns how many standbys outside the DSN can have acknowledged the last commits of the primary of group.
func (m *Monitor) countPossibleUnlistedStandbys(group *shardmap.Group) int {
	attachment := group.Attachment
	standbyCount := max(attachment.UnlistedStandbyCount, len(attachment.UnlistedNames.SeenNames))
	stored, _ := m.probeTimes.Load(attachment.Addresses[group.PrimaryIndex])
	times, _ := stored.(probeTimes)
	if times.failureTime.IsZero() {
		times.failureTime = time.Now()
	}
	if times.failureTime.Sub(times.successTime) > maxProbeGap {
		return max(standbyCount, attachment.UnlistedNames.SurplusCount)
	}
	return standbyCount
}
