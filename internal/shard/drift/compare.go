package drift

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// rule says which shards must agree on a property.
type rule string

const (
	ruleAlways rule = "always"
	// ruleSameVersion applies to the shards of one major version.
	ruleSameVersion rule = "same_version"
	// ruleAnySource lets the old shards differ. A new shard needs the value of one of them.
	ruleAnySource rule = "any_source"
	// rulePassword is ruleAnySource among managed shards. Each execution of ALTER ROLE ... PASSWORD draws its own salt.
	rulePassword rule = "password"
	// ruleViewRows is ruleAlways among the descriptions that have the rows of materialized views.
	ruleViewRows rule = "view_rows"
	// ruleUsedRole marks a row of propertiesQuery that is an element of Description.isUsedRole.
	ruleUsedRole rule = "used_role"
)

// Shard is the description of one shard.
type Shard struct {
	Name string
	*Description
}

// Difference is one property in which some shards differ from an old shard.
type Difference struct {
	key propertyKey
	// shards have actual, and the old shard called reference has expected.
	shards           []string
	reference        string
	actual, expected property
}

func (d Difference) String() string {
	shards := d.shards[0]
	if len(d.shards) > 1 {
		shards += fmt.Sprintf(" (and %d more)", len(d.shards)-1)
	}
	isSecret := d.getRule() == rulePassword || d.key.Aspect == "options" ||
		strings.HasPrefix(d.key.Aspect, "setting ") && introspect.IsCustomSetting(d.key.Aspect)
	actual, expected := d.actual.formatValue(isSecret), d.expected.formatValue(isSecret)
	if actual == expected {
		expected = "different"
	}
	return fmt.Sprintf("%s: %s on %s, but %s on %s", d.key, actual, shards, expected, d.reference)
}

func (d Difference) getRule() rule { return cmp.Or(d.actual.Rule, d.expected.Rule) }

// FormatRemedy returns what removes the difference.
func (d Difference) FormatRemedy() string {
	switch {
	case d.getRule() == rulePassword:
		return "run ALTER ROLE ... PASSWORD on every shard with one shard's pg_authid.rolpassword"
	case d.getRule() == ruleViewRows:
		return "run REFRESH MATERIALIZED VIEW on every shard, or replace the view with a reference table"
	case d.key.Aspect == "collation", d.key.Aspect == "order":
		return "use the same locale, and a library that sorts it equally, on every shard"
	case strings.HasPrefix(d.key.Aspect, "setting ") && strings.HasPrefix(d.key.Object, "role "):
		return "run the same ALTER ROLE ... SET or RESET on every shard"
	case strings.HasPrefix(d.key.Aspect, "setting "):
		return "run the same ALTER DATABASE ... SET on every shard, or correct the server's configuration"
	}
	return "make it the same on every shard"
}

func (p property) formatValue(isSecret bool) string {
	switch {
	case p.Rule == "":
		return "absent"
	case isSecret, strings.HasPrefix(p.Value, "("): // A row of catalog columns would explain nothing.
		return "present"
	}
	return fmt.Sprintf("%.200q", p.Value)
}

// shardGroup has the shards of one layout that share a description.
type shardGroup struct {
	*Description
	names []string
}

func groupShards(shards []Shard) (groups []shardGroup) {
	for _, shard := range shards {
		index := slices.IndexFunc(groups, func(group shardGroup) bool { return group.sum == shard.sum })
		if index < 0 {
			index, groups = len(groups), append(groups, shardGroup{Description: shard.Description})
		}
		groups[index].names = append(groups[index].names, shard.Name)
	}
	return groups
}

// CompareShards returns how the other shards differ from the first of oldShards, sorted by object.
func CompareShards(oldShards, newShards []Shard) (differences []Difference) {
	oldGroups := groupShards(oldShards)
	for _, group := range slices.Concat(oldGroups[1:], groupShards(newShards)) {
		differences = append(differences, listDifferences(oldGroups, group)...)
	}
	slices.SortFunc(differences, func(left, right Difference) int {
		return cmp.Or(cmp.Compare(left.key.Object, right.key.Object), cmp.Compare(left.key.Aspect, right.key.Aspect),
			cmp.Compare(left.shards[0], right.shards[0]))
	})
	return differences
}

func listDifferences(oldGroups []shardGroup, group shardGroup) (differences []Difference) {
	reference := oldGroups[0]
	for _, key := range listKeys(reference.Description, group.Description) {
		if isAgreed(key, reference.Description, group.Description) || isOfMissingObject(key, reference.Description, group.Description) {
			continue
		}
		difference := Difference{key, group.names, reference.names[0], group.properties[key], reference.properties[key]}
		canVary := difference.getRule() == ruleAnySource || difference.getRule() == rulePassword
		if !canVary || !slices.ContainsFunc(oldGroups, func(old shardGroup) bool { return isAgreed(key, old.Description, group.Description) }) {
			differences = append(differences, difference)
		}
	}
	return differences
}

func listKeys(left, right *Description) (keys []propertyKey) {
	for key := range left.properties {
		keys = append(keys, key)
	}
	for key := range right.properties {
		if left.properties[key].Rule == "" {
			keys = append(keys, key)
		}
	}
	return keys
}

// isOfMissingObject reports whether the difference in key follows from that in the existence of its object.
func isOfMissingObject(key propertyKey, left, right *Description) bool {
	definition := propertyKey{key.Object, aspectDefinition}
	return key != definition && left.properties[definition].Rule != right.properties[definition].Rule && !isAgreed(definition, left, right)
}

// isAgreed reports whether the property of key is equal in left and right, or is not compared between them.
func isAgreed(key propertyKey, left, right *Description) bool {
	present, areManaged := cmp.Or(left.properties[key], right.properties[key]), left.isManaged && right.isManaged
	return left.properties[key] == right.properties[key] ||
		present.Rule == ruleSameVersion && left.majorVersion != right.majorVersion ||
		present.Rule == rulePassword && !areManaged ||
		present.Rule == ruleViewRows && left.hasViewRows != right.hasViewRows ||
		// An attached server also has the roles of its other databases and of its operation.
		present.Role != "" && !areManaged && !left.isUsedRole[present.Role] && !right.isUsedRole[present.Role]
}
