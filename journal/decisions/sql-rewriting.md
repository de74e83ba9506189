# Analyzing and rewriting statements

**Problem.** Every read needs the fence's assertion in its text, some need a follower filter on each table, and the router must prove which shards suffice.

## The plan does not depend on a layout

The analysis records, for every column that could be a key, its possible values and directed equalities (`predicate.go`). Routing looks up the key columns
of the map at hand. So a prepared statement survives epochs and moves, and only its rewritten texts depend on the target layout.
Equivalence classes would be simpler, but they are wrong for outer joins and subqueries, whose conditions restrict only one side.

Evidence: 40,000 random joins, subqueries and deletes (seeds 2 to 5, four states of a move) were refused or matched an unsharded database; 60% were answered.
Of six rules removed one at a time, the default random run caught five. The sixth, `IS NULL` on the nullable side of a join, has a case in `TestPlan_Route_Refusals`.

## Where the follower filter goes

| Option | Result |
|---|---|
| In WHERE | Wrong on the nullable side of an outer join. |
| In the outer join's ON | USING and NATURAL have none, and FULL JOIN would keep the row. |
| `(SELECT * FROM t WHERE filter) AS t` | Loses system columns, the row type, `schema.t.column`, and GROUP BY on the primary key. |
| `t JOIN (SELECT) AS f ON filter` | Chosen. It keeps all of those, and PostgreSQL removes the empty subquery when it plans. |

## The deparser changes meanings

I assumed that pg_query_go's deparser inverts its parser, and the first differential tests passed. A check of every pair of 33 expression forms showed
that version 6.2.5 drops needed parentheses in 266 of 1,881 nestings. Some give a syntax error. Others give another valid statement:
`(a OR b) IN (SELECT ...)` becomes `a OR b IN (SELECT ...)`, and `(NOT a) IS NULL` becomes `NOT a IS NULL`.

Inserting text at offsets would avoid the deparser, but the tree has no offsets for clauses or for the ends of expressions, so that needs a second grammar.
Instead `format.go` wraps each nested operator in a marker call, removes the marker's name from the output, parses the result again and refuses it unless the trees are equal.
All nestings now survive, and so do the 188 queries in PostgreSQL 15's own SQL scripts. The check doubles the allocations of a new statement (583 to 1,190) and costs a cached one nothing.

## Statements that differ only in literals

A new statement costs about 0.6 to 1 ms, so `pgbench -M simple` would spend more in the router's parser than on the shard. A lexer replaces literals that can only be values
with parameters, and the plan of that template is shared: 5 to 14 µs. The literals go back into the rewritten text. Sending them as parameters would let the shard reuse a plan,
but it changes type inference (`5` is an integer, `$1` is not), so it was not done.

## Nesting

The C code that serializes the tree recurses without checking its stack, and a crash there would end the router. A limit on parentheses is not enough, because `1 + 1 + ...`
and chains of UNION are deep without any. `checkNesting` bounds the depth from the tokens before the parser runs.
