# Splitting the replica

`replica` had 109 methods, and each could change any field.

| Option | Decision |
|---|---|
| One state machine without I/O for the whole reconciliation | A rewind or a base backup is a long sequence of I/O with few branches. It would gain states and no new test |
| Components that embed each other | Every method would stay reachable from every other |
| **Components with named dependencies, created in one order** | Chosen. `newReplica` shows the graph, which has no cycle |

The largest component, `supervisor`, has 16 methods. The retry delay and the progress of an attached standby moved to `replicastep`.

Several components still change `supervisor.server`. Its fields describe one postmaster and must all be reset when that exits, which one assignment guarantees.
