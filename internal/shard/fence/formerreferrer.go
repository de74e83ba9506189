package fence

import (
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

//go:embed formerreferrer.sql
var formerReferrerSQL string

func hasSameColumns(left, right []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(left)), slices.Sorted(slices.Values(right)))
}

// isReferenced reports whether a foreign key refers to the columns of index. If that lacks the new key, it needs --assume-colocated.
func (c *followerCode) isReferenced(index catalog.UniqueIndex) bool {
	return slices.ContainsFunc(c.shardMap.Tables, func(child catalog.Table) bool { return child.RefersToIndex(c.table, &index) })
}

// formatReuseTest returns the PL/pgSQL statement, or "", that sets pgrekey_reuses_key if NEW takes a referenced key from a follower row.
// It follows formatParking's test, so that it also sees a row that the stream has committed just before that.
func (c *followerCode) formatReuseTest() string {
	indexes := slices.DeleteFunc(slices.Clone(c.indexes), func(index catalog.UniqueIndex) bool { return !c.isReferenced(index) })
	if len(indexes) == 0 {
		return ""
	}
	isParkable := c.formatParkableCondition()
	assignment := fmt.Sprintf("pgrekey_reuses_key := NOT (%s);",
		c.formatExistence(c.indexes, "NEW.", c.formatHash("pgrekey_other.")+" = ANY (pgrekey.list_live_row_hashes())"))
	statement := "IF " + c.formatExistence(indexes, "NEW.", isParkable) + " THEN " + assignment
	// The follower row can be parked already, as a referring row itself. A parked table has an index only on the primary key,
	// and no generated column. It exists if the shard follows a range.
	position := slices.IndexFunc(indexes, func(index catalog.UniqueIndex) bool {
		return hasSameColumns(index.Columns, c.table.PrimaryKey) && len(index.Columns) == len(index.Expressions) && index.Predicate == ""
	})
	identity := c.table.ListIdentityColumns(c.listKeys(c.table.FormatName())...)
	if position >= 0 && !slices.ContainsFunc(identity, func(name string) bool { return c.table.FindColumn(name).IsGenerated }) {
		statement += fmt.Sprintf(` ELSIF TG_OP = 'INSERT' AND (SELECT assigned <> readable FROM pgrekey.shard_state) THEN
			IF EXISTS (SELECT FROM (SELECT %s FROM (SELECT NEW.*) AS candidate) AS pgrekey_keys, %s AS pgrekey_other WHERE %s AND %s) THEN %s END IF;`,
			indexes[position].FormatKeyList(), change.DescribeParkedTable(c.shardMap, c.table).FormatParkedName(),
			indexes[position].FormatKeyCondition(), isParkable, assignment)
	}
	return statement + " END IF;"
}
