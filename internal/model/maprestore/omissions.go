package maprestore

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// DescribeOmissions returns warnings about the roles and the retired attached shards of c that restored lacks.
func (c *Copy) DescribeOmissions(restored *shardmap.State) (warnings []string) {
	effect := "it can still log in, but `pgrekey cluster status` has no DSN for it, and a move to attached targets must list it"
	if restored.UsesAttachedShards() {
		effect = "it is not listed, so it can no longer log in to a router"
	}
	for _, role := range c.Map.Roles {
		if restored.Map.FindRole(role.Name) == nil {
			warnings = append(warnings, fmt.Sprintf("the map lacks the password of role %q: %s", role.Name, effect))
		}
	}
	omittedShards := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Groups)), func(shard string) bool {
		return restored.Groups[shard] != nil || c.Groups[shard].SystemID == ""
	})
	if len(omittedShards) > 0 {
		warnings = append(warnings, "these retired attached shards are forgotten, and keep pgrekey's objects: "+strings.Join(omittedShards, ", "))
	}
	return warnings
}
