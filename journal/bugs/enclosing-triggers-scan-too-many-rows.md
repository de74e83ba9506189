# The enclosing triggers scan more rows than the application's query

Found by an independent tester (a model). No release had it.

**How it showed.** Between cuts, an insert of 200 rows took 28 s instead of 0.15 s if a trigger read the last of an account's 100,000 entries. It took 13 s if the trigger used a partial index on an enum label, in 400,000 rows.

**Cause.** The enclosing triggers tested the ownership of every matching row, twice for each written row. They omitted the enum term, and cast an integer column to text.

**Fix.** For `ORDER BY` with `LIMIT`, `min`, `max` and `EXISTS`, they test only the first rows, with their ties. If one is a follower row, they park all matches as before.
An omitted term disables that limit, and so does an update or delete of that table in the trigger. An insert adds 16 rows to it.
Enum and integer constants keep their types. A query with an unknown label is skipped, because the trigger cannot run it.

**Cost.** By reading the code, a follower row behind the tested rows can be read, as in 0.3.0, if other code changes them in between.
A second tester showed that for a policy that hides them (`policy-hides-first-row-of-trigger-query`), so a table with row-level security now has no limit, and stays slow.

**Not fixed.** An inequality is still omitted, unless it is `<>` with an enum label: `enclosing-trigger-omits-range-condition` reads 4,004 rows for each insert into an account with 2,000.
Keeping it was not tried. Its operand can be a variable, depend on the session, or be a field that the trigger assigns. Other forms, such as a function in the select list, get no limit.

**Tests:** `running-balance-trigger-scans-whole-account` (20,002 rows before), `enclosing-trigger-cannot-use-partial-index` (19,806), `limited-trigger-query-reads-follower-row`, `TestListTriggerQueries_LimitsTestedRows`.
