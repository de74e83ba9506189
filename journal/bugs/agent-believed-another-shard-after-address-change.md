# An agent believed another shard after a change of addresses

**Found by** an independent tester (a model).

**How it showed.** Two hosts lost power between the decision and `COMMIT PREPARED`, and returned with each other's address. The prepared part of a committed transaction was rolled back.

**Cause.** Only routers checked which managed shard an address reaches. The resolver found no decision on the wrong shard, and the collector found nothing prepared there and deleted the decision.
The probes of the controllers, the agents' connections to their group, the spare slots, maintenance commands and `cluster backup` lacked the check too.

**Fix.** Those connections now compare the server's `cluster_name` with the shard that they expect, as routers do. `pg_rewind` and a standby's stream rely on PostgreSQL's check of the system identifier.

**Cost** (not measured). One more round trip for each new administrator connection. Clients pay nothing.

**Test.** `resolver-asks-other-shard-after-address-change` and `collector-deletes-decision-after-address-change`.
