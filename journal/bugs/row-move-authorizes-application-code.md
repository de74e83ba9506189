# A row move authorized the application's code

Found by an independent tester (a model).

**How it showed.** A role without a privilege on a table read and deleted its rows. Its own function called `depart_row` and `end_departures` through `search_path`, in an update of a shard key.

**Cause.** The authorization of a row move lasted for the client's whole statement, and admitted every step, also `begin_arrivals`, which stores any row. The router only looked for the unquoted word `pgrekey` in a function.

**Fix.** The shard is the boundary, because no lexical check sees dynamic SQL. While the client's statement runs, its authorization admits only `depart_row`.
That takes only a row which the transaction has written, and always hands it to the router. `end_departures` must be a statement of its own.
Routers also refuse `pgrekey` in a session's or a function's `search_path`, a function that is defined with a qualified call, and a call of one that has the quoted name.

**Rejected.** Refusing the functions' unqualified names: applications have their own `send_notifications`, and an overload defeats an exception for those.

**Still open.** A trigger with dynamic SQL reaches the functions that a role which logs in to a shard can call; see `journal/bugs/any-role-records-commit-tags.md`.

**Cost.** One update of an unlogged row for each step, and one check of a transaction's status for each moved row. Not measured.

**Tests:** `role-deletes-other-owners-rows-through-router`, `TestRowMove_AuthorizesNoCallOfTheApplication`, `TestPlanner_GetPlan_RefusesReservedSchema`.
