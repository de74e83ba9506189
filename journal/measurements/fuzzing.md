# Fuzzing the parsers

Each target ran for 10 minutes with one worker, at low priority on a machine that was running other tests, and again if its parser changed afterwards. `make fuzz` repeats this.

| Package | Target | Millions of inputs |
|---|---|---|
| `attach` | `FuzzHasPassword` | 2.9 |
| `bootstrap` | `FuzzParseScript` | 1.0 |
| `catalog` | `FuzzParseKey`, `FuzzParseTableKeys` | 1.8, 1.5 |
| `change` | `FuzzSchema_Decode`, `FuzzParseCopyRow` | 2.7, 1.9 |
| `copyformat` | `FuzzReader_ReadRow` | 1.0 |
| `oidmap` | `FuzzTranslator_TranslateValue` | 1.9 |
| `pgwire` | `FuzzReader`, `FuzzDecode` | 0.8, 3.0 |
| `postgres` | `FuzzParseTimelineHistory` | 1.6 |
| `router` | `FuzzRun_Startup`, `FuzzParseOptions` | 0.3, 0.9 |
| `schemacopy` | `FuzzParseScript` | 1.4 |
| `scram` | `FuzzExchange` | 5.3 |
| `sqlroute` | `FuzzPlan_Route`, `FuzzPlan_Route_KeyValue`, `FuzzPlanner_SetDefinitions` | 0.4, 0.4, 0.4 |
| `sqlroute` | `FuzzMerger_ReadRow`, `FuzzParseSearchPath` | 0.08, 1.1 |
| `experiment` | `FuzzParseScript` | 6.9 |

**Findings.** None in the product. `FuzzParseSearchPath` failed once because its own property was wrong: it expected a name of 64 bytes to be kept, and PostgreSQL truncates it as the parser does.
It then ran its 10 minutes.

**Without a target:** code that only calls a library's parser (pgoutput, DSNs, YAML, JSON, the bounds of a key function), and the splitting of a flag, a `/proc` file or a PID file into fields.
`FuzzMerger_ReadRow` is slow because it plans its statements for each input.
