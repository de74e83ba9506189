# An interrupted restore of a local cluster cannot be repeated

Found by an independent tester (a model). After a SIGINT during the start of the nodes, the repeated command told the operator to move away the recovered shards. Nothing is lost.

**Cause.** The command always begins with `RecoverHosts`, which refuses the files of nodes that have started.

**Open.** A file could record that only the start is missing. Every later start must remove it, or a second restore to that point would be skipped. That was not tried.

**Expected failure:** `interrupted-restore-refuses-repetition`.
