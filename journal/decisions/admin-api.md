# Commands are writes to the map

**Problem.** Long commands must survive Ctrl-C, the death of the controller that accepted them, and being repeated.

| Option | Outcome |
|---|---|
| A streaming RPC to the leader that does the work | Needs leader discovery, and separate resumption logic for every command. |
| Record the goal in the map; the leader reconciles; the client polls | Chosen. Any controller accepts a command, and resumption is the normal path. |

The admin API is JSON over HTTPS, and not gRPC like the shuffle: its messages are the same structures that `--json` prints, and a browser can call it.

A client that times out on a paused controller repeats its command on another. The paused one can wake much later and record its copy, for example a `cutover` after a `rollback`.
Each command therefore names the epoch of the status that its client read first, and is refused if any command was recorded since.
