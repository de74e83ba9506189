# Controllers discarded the map to join an empty cluster

Found by an independent tester (a model).

**How it showed.** All controllers started once without their volumes and formed an empty cluster. Restarted one at a time with its volume, each deleted its etcd directory and joined as a learner.

**Cause.** Any leader was taken for the leader of this cluster. etcd's cluster ID does not tell, because it is derived from the addresses.

**Fix.** A member whose store has the settings records that in a file beside its log, and reports it. Such a member does not start while a running voter has had a leader but has no settings.
It starts when the others have their disks again, or joins after `cluster restore`.

A further rule, that a member without the file must not vote beside one that has it, was dropped: the members write the file up to 0.2 s apart, so a power loss could have left no quorum.
A directory of release 0.1.0 is protected only after its first start with this release.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `controllers-discard-map-for-empty-cluster`, `TestChooseStartMode`.
