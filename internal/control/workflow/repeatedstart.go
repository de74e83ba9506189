package workflow

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// checkRepeatedStart fails if request, which has the key and the shard count of the running move, asks for another layout.
// A flag that request omits is not compared.
func checkRepeatedStart(state *shardmap.State, request preflight.Request) error {
	target := state.Map.Move.Target
	switch {
	case request.Saved != nil && !request.Saved.HasRangesOf(target):
		return errors.New("the saved plan has other ranges")
	case !target.MatchesHosts(request.Hosts):
		return errors.New("--hosts names other hosts")
	case request.Targets != nil && !hasSameServers(state, request.Targets):
		return errors.New("the targets are other servers")
	case !hasSameLookups(state.Map, request.Lookups):
		return errors.New("the flags select other lookup indexes")
	}
	return placement.CheckTableKeys(state.Map.Tables, request.TableKeys, target)
}

// hasSameServers reports whether each new shard has an address of the element of servers at its index.
func hasSameServers(state *shardmap.State, servers *shardmap.ServerSet) bool {
	move := state.Map.Move
	return slices.EqualFunc(move.Target.Shards, servers.Attachments, func(shard string, requested shardmap.Attachment) bool {
		group := state.Groups[shard]
		if index := slices.IndexFunc(move.AttachedGroups, func(group *shardmap.Group) bool { return group.Name == shard }); index >= 0 {
			group = move.AttachedGroups[index]
		}
		return group != nil && group.Attachment != nil && group.Attachment.SharesAddress(&requested)
	})
}

func hasSameLookups(shardMap *shardmap.Map, request lookupindex.Request) bool {
	isSubset := func(indexes, superset []shardmap.LookupIndex) bool {
		return !slices.ContainsFunc(indexes, func(index shardmap.LookupIndex) bool {
			return !slices.ContainsFunc(superset, func(other shardmap.LookupIndex) bool { return other.Name == index.Name })
		})
	}
	target := shardMap.Move.Target
	requested, columnErrors := lookupindex.ChooseIndexes(shardMap.Tables, shardMap.Current, target, request)
	return len(columnErrors) == 0 && (len(request.Columns) == 0 || isSubset(requested, target.Lookups)) &&
		(!request.OmitsDefaults || isSubset(target.Lookups, requested))
}
