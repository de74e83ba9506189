# A repeated `init` used a host that was removed from the file

Found by an independent tester (a model).

**How it showed.** The first attempt timed out on a host that did not exist, and so did every later one.

**Cause.** A registered host was never removed.

**Fix.** The first layout omits stored hosts that the file lacks and whose agents do not answer. They are deleted with the groups of the failed attempts.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `init-keeps-host-that-was-removed-from-file`.
