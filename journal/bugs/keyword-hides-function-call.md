# A keyword of a newer grammar hid a function call

Found by an independent tester (a model).

**How it showed.** On PostgreSQL 15, an application's function `json_value` counted the rows of one shard.

**Cause.** The router parses with the grammar of version 17, in which that call is no `FuncCall`.

**Fix.** Each node that versions 16 and 17 added for the syntax of a call maps to its name. If the application has a function of that name, the node gets its checks. The keywords of version 18 are plain names to the parser.

**Cost.** On version 17, such a function also restricts the built-in syntax.

**Tests:** `function-named-json-value-reads-one-shard`, which passes by a refusal, and `TestPlanner_GetPlan_ChecksFunctionsNamedByKeywords`.
