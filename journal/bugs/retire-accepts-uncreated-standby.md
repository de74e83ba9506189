# `retire` accepted a shard whose third replica had never been created

Found by reading, and reproduced by an independent tester (a model).

**How it showed.** A move ended while the host of one new standby was absent. After the loss of the primary's disk, the shard elected no primary, and the old layout no longer followed.

**Cause.** Provisioning needs only a quorum, and no later step looked at the other replicas. An election cannot tell a replica that never had data from one that lost acknowledged commits.

**Fix.** `retire` waits until more than a quorum of each new shard's replicas have recorded a disk ID, and names the host.

| Option | Why not |
|---|---|
| Hold the cuts instead | `absent-standby-blocks-provisioning` requires a cutover without that host |
| Count a voter without a disk ID toward the quorum | A standby can acknowledge commits before it records its ID, so two lost disks would lose them silently. It needs a record that precedes the first streaming |

So the outage is still possible between the first cut and `retire`; docs/known-issues.md has it.

**Cost.** `retire` needs that host or `replace-host`.

**Test:** `uncreated-standby-makes-one-lost-disk-fatal`.
