package preflight

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
)

// maxListedShardCount is the number of shard names in one message.
const maxListedShardCount = 3

// checkSources reports what any source does not support, and every difference
// from the first source. A problem that several sources have is reported once.
func (r *report) checkSources(sources []*source) {
	var problems []refusal.Problem
	shardsByProblem := make(map[refusal.Problem][]string)
	for _, source := range sources {
		for _, problem := range slices.Concat(source.unsupported, listDifferences(sources[0], source)) {
			if shardsByProblem[problem] == nil {
				problems = append(problems, problem)
			}
			shardsByProblem[problem] = append(shardsByProblem[problem], source.shard)
		}
	}
	for _, problem := range problems {
		if shards := shardsByProblem[problem]; len(shards) < len(sources) {
			problem.Reason = "on " + formatShards(shards) + ": " + problem.Reason
		}
		r.problems = append(r.problems, problem)
	}
}

func (s *source) hasSameDigest(other *source, key digestKey) bool {
	return s.digests[key] == other.digests[key] || !key.isData && s.schemaDigests.IsRespelling(other.schemaDigests, key.object)
}

// joinSchemaSums returns the value of shardmap.Move.SchemaSum.
func joinSchemaSums(sources []*source) string {
	var sums []string
	for _, source := range sources {
		sums = append(sums, source.schemaSum)
	}
	slices.Sort(sums)
	return strings.Join(slices.Compact(sums), " ")
}

// listDifferences returns a problem for each digest that differs between first and other.
func listDifferences(first, other *source) []refusal.Problem {
	allDigests := maps.Clone(first.digests)
	maps.Copy(allDigests, other.digests)
	var problems []refusal.Problem
	for key := range allDigests {
		firstDigest, otherDigest := first.digests[key], other.digests[key]
		problem := refusal.Problem{Remedy: "make the schema the same on every shard"}
		switch {
		case first.hasSameDigest(other, key), key.isData && (firstDigest == "" || otherDigest == ""):
			continue
		case key.isData:
			problem.Reason = fmt.Sprintf("the rows of reference table %s differ from those on %s", key.object, first.shard)
			problem.Remedy = "make the rows the same on every shard, including columns with a default such as now()"
		case otherDigest == "":
			problem.Reason = fmt.Sprintf("%s is missing, but exists on %s", key.object, first.shard)
		case firstDigest == "":
			problem.Reason = fmt.Sprintf("%s exists, but is missing on %s", key.object, first.shard)
		default:
			problem.Reason = fmt.Sprintf("the definition of %s differs from that on %s", key.object, first.shard)
		}
		problems = append(problems, problem)
	}
	slices.SortFunc(problems, func(left, right refusal.Problem) int { return cmp.Compare(left.Reason, right.Reason) })
	return problems
}

func formatShards(shards []string) string {
	if len(shards) <= maxListedShardCount {
		return strings.Join(shards, ", ")
	}
	return fmt.Sprintf("%s and %d more shards", strings.Join(shards[:maxListedShardCount], ", "), len(shards)-maxListedShardCount)
}
