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

// ignoresStandby reports whether the commits of this primary wait for other standbys only, so that the WAL of the one called name is no proof of a commit.
// A standby that is still connecting also appears as asynchronous, so synchronous_standby_names must omit it too.
func (p *probe) ignoresStandby(name string) bool {
	configuredNames := p.listConfiguredNames()
	return p.Timeline != 0 && name != "" && slices.Contains(p.AsynchronousStandbyNames, name) && len(configuredNames) > 0 &&
		!slices.Contains(configuredNames, strings.ToLower(name)) && !slices.Contains(configuredNames, "*")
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

// probeTimes describes the last probes of a server.
type probeTimes struct {
	successTime time.Time
	// hasGap is true if over maxProbeGap passed between the last two successes, or between the last one and the first failure.
	hasGap, hasFailed bool
}

func (m *Monitor) getProbeTimes(address string) probeTimes {
	stored, _ := m.probeTimes.LoadOrStore(address, probeTimes{hasGap: true})
	times, _ := stored.(probeTimes)
	return times
}

func (m *Monitor) recordProbeTime(address string, startTime time.Time, err error) {
	times := m.getProbeTimes(address)
	gap := time.Since(times.successTime)
	if err == nil {
		times = probeTimes{successTime: startTime, hasGap: gap > maxProbeGap}
	} else if !times.hasFailed {
		if time.Since(startTime) >= probeTimeout { // The server has been silent meanwhile.
			gap -= probeTimeout
		}
		times.hasGap, times.hasFailed = times.hasGap || gap > maxProbeGap, true
	}
	m.probeTimes.Store(address, times)
}

// countUnseenStandbys returns how many standbys outside the DSN can have acknowledged commits between the last probes of the primary of group.
func (m *Monitor) countUnseenStandbys(group *shardmap.Group) int {
	if m.getProbeTimes(group.Attachment.Addresses[group.PrimaryIndex]).hasGap {
		return group.Attachment.UnlistedNames.SurplusCount
	}
	return 0
}
