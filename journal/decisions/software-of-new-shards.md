# Versions, extensions and libraries of new shards

**Problem.** `replace-host` accepted a successor of another major version, which then repeated base backups forever. `plan` accepted a `pg_dump` that was older than the shards.
New shards silently lacked preloaded libraries, so an audit log would have ended at the cutover, and the view of `pg_stat_statements` failed.

**Decision.** An agent reports its version, its preloaded libraries and its installed extensions. `plan` and `replace-host` compare those with the shards before they change anything.

| Option for libraries | Verdict |
|---|---|
| Refuse only a list of auditing libraries | Not built. No such list is complete. |
| Preload every library of the sources | Not built. A missing file keeps the server from starting, and a library such as `pg_cron` would start jobs on followers. |
| **Refuse any missing one, unless the operator names it** | Built. The exception is for libraries that exist only at a hosting provider. |

`pg_stat_statements` changes no behavior and is on most servers, so managed shards preload it if the sources do. Preloading it everywhere would cost every statement of the other clusters.
Requiring `pg_read_all_settings` would have added a grant to every attached cluster. Without it, the plan finds a library by the prefix of its parameters.

**Not compared:** the libraries of attached standbys, the hosts whose agents do not answer the plan, and changes after the plan.

**Schema files with CR LF.** Converting them changed a value that had CR LF. Keeping the bytes, as `psql` does on Linux, would add CR to the values of a file that Git has converted.
The two files are identical, so a value that spans lines is refused. Code and comments are converted as before.
