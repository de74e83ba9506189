package differential_test

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"
)

// generateCrossShardWrite returns a write that usually needs several shards, and that the router must not refuse.
func (g *generator) generateCrossShardWrite() string {
	target := selectOne(g.Rand, g.tables...)
	changed, returning := selectOne(g.Rand, target.columns...), g.selectText("", " RETURNING a.id, a.total", " RETURNING a.*")
	g.current.mustBeRouted = true
	switch g.IntN(8) {
	case 0:
		ids := make([]int, 3+g.IntN(10))
		for index := range ids {
			ids[index] = g.generateID()
		}
		g.current.isOrdered = true
		return g.generateInsert(target, ids...) + returning
	case 1:
		return fmt.Sprintf("UPDATE %s a SET total = (total + 5) %% 97 WHERE id %% 41 = %s%s", target.name, g.formatInteger(g.IntN(41)), returning)
	case 2:
		return fmt.Sprintf("DELETE FROM %s a WHERE id %% 101 = %s%s", target.name, g.formatInteger(g.IntN(101)), returning)
	case 3, 4, 5:
		assignments := fmt.Sprintf("total = total + 1, %s = %s", changed.name, g.formatValue(g.generateValue(changed), changed.typeName))
		for _, keyIndex := range selectOne(g.Rand, []int{0, 1, 2}, []int{0}, []int{1, 2}) {
			assignments += fmt.Sprintf(", %s = %s", keyNames[keyIndex], g.formatValue(g.owners[g.ownerIndex][keyIndex], g.keyTypes[keyIndex]))
		}
		return fmt.Sprintf("UPDATE %s a SET %s WHERE id > 0 AND id %% 67 = %s%s",
			target.name, assignments, g.formatInteger(g.IntN(67)), returning)
	}
	// No sharded row refers to CHF or NOK, so that no delete depends on a follower row. Many refer to EUR.
	code := g.selectText("CHF", "NOK")
	switch g.IntN(4) {
	case 0:
		return fmt.Sprintf("INSERT INTO currencies VALUES (%s, 1)%s", g.formatValue(code, "text"),
			g.selectText("", " ON CONFLICT (code) DO UPDATE SET rate = currencies.rate + 1 RETURNING *"))
	case 1:
		return fmt.Sprintf("DELETE FROM currencies WHERE code = %s RETURNING rate", g.formatValue(g.selectText(code, code, "EUR"), "text"))
	}
	return fmt.Sprintf("UPDATE currencies SET rate = (rate + %s) %% 9 RETURNING *", g.formatInteger(g.IntN(9)))
}

// compareReferenceCopies requires that every shard of the owning layout has the rows of the reference table.
func (c *comparison) compareReferenceCopies(current step) {
	read := &statement{sql: "SELECT * FROM currencies", mustBeRouted: true}
	if expected := c.compareStatement(read); current.ownerLayout != "" {
		stored := c.readShards(current.ownerLayout, read)
		require.Zero(c.t, len(stored)%len(expected.Rows))
		require.Equal(c.t, expected.Rows, slices.Compact(stored), "the copies of the reference table after %s", current.script)
	}
}
