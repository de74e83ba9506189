# The package tree

`internal/` had over 60 packages side by side. The grouping existed only in a table and in deny-lists of names, so a new package had no rule.
`sqlroute` and `change` were documented as free of I/O, but reached `pgconn` and `os/exec` through `postgres`, `fence` and `catalog`.
The binary linked five packages of `test/`, and testify.

Now each package is in one of 13 directories, each directory has an allow-list, and `test/architecture` checks the indirect imports.

| Question | Options | Choice |
|---|---|---|
| The demo's load generator and checker | A second binary; or a directory of `internal/` that tests import | `internal/demo`: one binary runs the demo. A lint rule keeps the checker apart from the product |
| `pgx.Identifier` and `pglogrepl.LSN` in decision packages | Exempt both libraries, and with them `pgconn`; or own types | `sqltext.Identifier` and `walpos.LSN`, each fuzzed against the library |
| `workflow` imported `router` to explain a route | Extract the transaction's decisions; or pass the function | `cmd/pgrekey` passes it. The simulation still runs on a `session`, and can move when that type is split |
| `migration` imports `preflight` | Extract the schema checks; or keep both in one directory | One directory. A trial extraction had to export over 40 names, because the checks and the planner share the types `source` and `report` |
| `postgres` both connects and runs servers | Two packages; or one | One, without the quoting and without the map. The halves share the socket directory, the OS user and the SCRAM verifiers |
| `migration`, `fence` and `schemacopy` import `change` | Move its DDL builders; or move the package | It does no I/O, so it is in `model` |

A wrong guess: that `os` and `net` could be denied to all dependencies of the decision packages. `fmt` imports `os`, and `pgtype` imports `net`.
The test denies them only to this module's packages, and lists three uses that open nothing.
