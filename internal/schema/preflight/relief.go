package preflight

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// overloadRatio is the multiple of the mean above which a shard gets a Relief.
	overloadRatio = 2
	// Above these shares of its shard, a tenant is the cause of the overload, and moving the other tenants would not relieve it.
	dominantTenantShare, soleTenantShare = 0.5, 0.9
)

// Relief is the move that would relieve one shard.
type Relief struct {
	Shard string `json:"shard"`
	// Reason is a sentence.
	Reason string `json:"reason"`
	// Command is empty if no partial move helps.
	Command string `json:"command"`
}

// overload describes the larger of a shard's ratios to the mean.
type overload struct {
	shard ShardUsage
	ratio float64
	// metric is "data" or "writes". tenant has the largest share of it.
	metric      string
	tenant      keyspace.ID
	tenantShare float64
}

func (u *Usage) addReliefs(current *shardmap.Layout, labels map[keyspace.ID]string, isAttached bool) {
	total, shardCount, isIdle := u.sumWeights(), float64(len(u.Shards)), u.isIdle()
	for _, shard := range u.Shards {
		o := overload{shard: shard, ratio: float64(shard.Bytes) * shardCount / max(total.Bytes, 1), metric: "data"}
		computeShare := func(weight placement.Weight) float64 { return weight.Bytes / float64(shard.Bytes) }
		if ratio := shard.WritesPerSecond * shardCount / total.Load; !isIdle && ratio > o.ratio {
			o.ratio, o.metric = ratio, "writes"
			computeShare = func(weight placement.Weight) float64 { return weight.Load / shard.WritesPerSecond }
		}
		if o.ratio <= overloadRatio {
			continue
		}
		for start, weight := range shard.tenants {
			if share := computeShare(weight); share > o.tenantShare {
				o.tenant, o.tenantShare = start, share
			}
		}
		u.Reliefs = append(u.Reliefs, o.chooseRelief(current, labels[o.tenant], isAttached))
	}
}

// chooseRelief prefers a split, unless the overload comes from a tenant that the key cannot divide. label is the value of that tenant.
func (o overload) chooseRelief(current *shardmap.Layout, label string, isAttached bool) Relief {
	relief := Relief{Shard: o.shard.Shard, Reason: fmt.Sprintf("%s has %.1f times the mean %s.", o.shard.Shard, o.ratio, o.metric)}
	flags := fmt.Sprintf("--source-shards %s --shards %.0f", o.shard.Shard, math.Round(o.ratio))
	isIsolated := slices.ContainsFunc(current.IsolatedTenants, func(tenant shardmap.IsolatedTenant) bool { return tenant.Interval.First == o.tenant })
	if o.tenantShare > dominantTenantShare && (len(current.KeyColumns) == 1 || isIsolated) {
		relief.Reason += fmt.Sprintf(" Tenant %s has %.0f%% of that.", QuoteLabel(label), 100*min(o.tenantShare, 1))
		switch {
		case isIsolated:
			relief.Reason += " It is isolated, so no partial move divides it."
			return relief
		case o.tenantShare > soleTenantShare:
			relief.Reason += " Only a move to a key with a further column can divide it."
			return relief
		case isExactLabel(label) && !current.UsesExistingFunction():
			flags = "--isolate-tenant=" + quoteShellWord(label)
		}
	}
	if relief.Command = "pgrekey reshard run " + flags; isAttached {
		relief.Command += " --targets FILE"
	}
	return relief
}

// isExactLabel reports whether a result of formatValuesExpression is the value itself, and can be printed.
func isExactLabel(label string) bool {
	return label != "" && label != "NULL" && utf8.RuneCountInString(label) < maxLabelLength &&
		!strings.ContainsFunc(label, func(character rune) bool { return !unicode.IsPrint(character) })
}

var plainShellWord = regexp.MustCompile(`^[\w.-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
