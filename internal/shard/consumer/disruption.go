package consumer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxListedDisruptionCount keeps the refusal of a wide layout readable.
const maxListedDisruptionCount = 8

// Disruption is the end or the duplication of one slot's feed.
type Disruption struct {
	// Location names a shard or a host.
	SlotName, Location string
	// Effect completes the sentence "slot NAME on LOCATION ...", and includes the remedy.
	Effect string
}

// CheckDisruptions returns a refusal that names the disruptions of all slots but those in ignoredNames.
func CheckDisruptions(disruptions []Disruption, ignoredNames []string) error {
	var text strings.Builder
	var names []string
	for _, disruption := range disruptions {
		if slices.Contains(ignoredNames, disruption.SlotName) {
			continue
		}
		if names = append(names, disruption.SlotName); len(names) <= maxListedDisruptionCount {
			fmt.Fprintf(&text, "\n  slot %s on %s %s", disruption.SlotName, disruption.Location, disruption.Effect)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return errors.New("the command is refused, because it would end or duplicate the feed of a logical consumer:" + text.String() +
		"\nrepeat the command afterwards, or accept that with --ignore-slot " + strings.Join(slices.Compact(names), ","))
}

// SlotsByLocation has the slots of shards or of hosts.
type SlotsByLocation map[string][]Slot

// ListDisruptions returns a Disruption for each slot for which describeEffect does not return "". It skips the standbys' copies.
func (s SlotsByLocation) ListDisruptions(describeEffect func(location string, slot Slot) string) (disruptions []Disruption) {
	for _, location := range slices.Sorted(maps.Keys(s)) {
		for _, slot := range s[location] {
			if effect := describeEffect(location, slot); effect != "" && !slot.IsCopy {
				disruptions = append(disruptions, Disruption{SlotName: slot.Name, Location: location, Effect: effect})
			}
		}
	}
	return disruptions
}

// FindEndedFeeds returns the slots of owners that would miss the writes of a shard of receivers.
func FindEndedFeeds(owners, receivers SlotsByLocation) []Disruption {
	receiverNames := slices.Sorted(maps.Keys(receivers))
	return owners.ListDisruptions(func(owner string, slot Slot) string {
		for _, receiver := range receiverNames {
			if !hasCounterpart(slot, owners[owner], receivers[receiver]) {
				return fmt.Sprintf("has no counterpart on %s, which takes over its writes; "+
					"create a %s slot for its consumer on every shard of that layout, or drop it", receiver, slot.Plugin)
			}
		}
		return ""
	})
}

// hasCounterpart pairs slots of one plugin by name, and the remaining ones by count, since each subscription names its own slot.
func hasCounterpart(slot Slot, ownerSlots, receiverSlots []Slot) bool {
	listNames := func(slots []Slot) (names []string) {
		for _, other := range slots {
			if other.Plugin == slot.Plugin && !other.IsCopy {
				names = append(names, other.Name)
			}
		}
		return names
	}
	receiverNames := listNames(receiverSlots)
	return slices.Contains(receiverNames, slot.Name) || len(receiverNames) >= len(listNames(ownerSlots))
}

// FindDuplicatedFeeds returns the slots of followers that would repeat the writes which a consumer gets from owners.
func FindDuplicatedFeeds(owners, followers SlotsByLocation) []Disruption {
	ownerSlots := slices.Concat(slices.Collect(maps.Values(owners))...)
	return followers.ListDisruptions(func(_ string, slot Slot) string {
		if !slot.IncludesOrigins || !slices.ContainsFunc(ownerSlots, func(other Slot) bool { return other.Plugin == slot.Plugin }) {
			return ""
		}
		return "would repeat the writes of the other layout; " +
			"make its consumer skip the changes that have an origin, as origin = none does from PostgreSQL 16"
	})
}
