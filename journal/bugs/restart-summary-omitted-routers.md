# The summary of `cluster restart` omitted the routers

Found by an independent tester (a model). It promised no client error, and a session of a local cluster ended with `57P01`.

**Cause.** Without `--host`, the command also restarts the processes of a local cluster, which its long description said.

**Fix.** The summary and the description say that routers restart and their sessions end. The behaviour is unchanged, because a session cannot outlive its router.

**Cost.** None.

**Test:** `cluster-lifecycle/local-restart-ends-client-sessions`.
