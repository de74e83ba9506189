# Generated schemas in the differential test

## Problem

The differential test generated statements for plain tables and one role. It could not find a fault that needs a trigger, rule, default, grant or policy.

## Design

- **Many schemas in one cluster.** A table group is a parent, a child, an audit table and a view, with one alternative for each of 12 aspects.
  The alternatives get equal shares of the groups, so every seed has every feature, and coverage can be asserted. A difference removes only its group.
- **Generated values** are compared by a bijection for each sequence and for the clock. Masking alone would miss a value that changes in the copy,
  a value that is issued twice, and a transaction with two times.
- **Assumptions** are true by construction: a row's id determines its keys. `--assume-colocated` names only the objects that need it, so `plan` judges the others.

One seed with 16 groups ran 7,500 to 9,900 statements in 40 to 52 s, four at a time on a shared machine. With 32 groups, at a load average of 170, it ran 16,400 to 19,800 in 125 to 140 s.

## Findings

| Fault | Options | Choice |
|---|---|---|
| A role with a clear-text password in the schema file could not log in: each shard chose its own salt | Rewrite the file's passwords; copy the first shard's verifiers | The copy, which also covers `DO` blocks |
| Between cuts, a view was replaced by its query: `42501` for a role that may read only the view, `0A000` over row-level security | Filter the view's output; create a filtered copy of each view | The output, if the view is row-wise and has the new key. Other views keep the limitation. The copy was not built. |
| During a move, `UPDATE t SET c = 1` silently skipped rows (35 of 47 were updated). The range filter reads the key, and PostgreSQL then applies `SELECT` policies. | Refuse under any policy; refuse only if writes can reach more rows than reads | The latter, so a tenant policy `FOR ALL` is unaffected |
| During a move, a role whose column grants omit the new key gets `42501` | Refuse the plan; filter with other privileges than the client's | Open for reads; a trigger now filters the target of a write. A refusal would also stop moves in which the role never uses a router. |

## Wrong guesses

- Stale rows after "rollback" looked like lost writes. That word is the name of a script of package experiment, and the test had read the followers.
- The filter was assumed to exist only between cuts. A write on a set of ranges has it during the whole move.
