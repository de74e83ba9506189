# Hundreds of instances on one machine

## Addresses

Free ports race between parallel clusters, and a move needs more of them later. Each controller and host gets a random loopback address with fixed ports instead. Only routers need free ports.

## A data directory that only root can enter

PostgreSQL resolves its data directory by absolute path, which fails below `mktemp -d` for an unprivileged user.

| Option | Verdict |
|---|---|
| Loosen the ancestors' modes | Changes the user's directories |
| Bind mount in a new namespace | Needs `CAP_SYS_ADMIN`, which containers lack |
| Ambient `CAP_DAC_READ_SEARCH` | Lets the database read every file |
| **Inherit a descriptor of the instance's directory, and use `/proc/self/fd/3`** | Grants that one directory. Works for `initdb`, `postgres`, `pg_basebackup` and `pg_rewind` on 15 and 18 |

## Finding processes

Pid files go stale, and every PostgreSQL backend is its own session leader, so neither a pid nor a process group covers an instance.
Processes are found by command line: pgrekey's by their arguments, PostgreSQL's by a `cluster_name` derived from the directory, which is in every child's title.
`/proc/PID/cwd` would also work, but needs `CAP_SYS_PTRACE`.

## Disk

The catalogs of an instance take 16 MB: the default database is renamed instead of copied, and `template0` is dropped.
WAL took another 17 to 25 MB with 4 MB segments. Removing `initdb`'s WAL from the template saved only 4 MB on a primary, because each base backup switches segments twice.
So the segment size follows the machine: 1 MB above 100 instances, 4 MB on a smaller local cluster, 16 MB on a deployed host. 240 instances take 5.1 GB and start in 9 to 13 s on tmpfs.
The effect of the segment size on the rate of a bulk load has not been measured.
