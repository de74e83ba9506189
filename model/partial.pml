/*
 * Model of what a partial move adds to the cut protocol (docs/partial-moves.md). One source keeps serving,
 * and gives one range with one row to a new shard. A leaving shard gives its lookup entries to a successor.
 *
 * Covered: routers with arbitrarily stale maps, cuts and rollbacks, an applier that outlives its stream,
 * a deletion that runs at any time after its phase has begun, and entries that are stored during their transfer.
 * Not covered: the steps of one cut (cutover.pml), replica failover, liveness.
 *
 * Each -DBUG_* flag removes one rule; ./check shows that each rule is necessary.
 */
#define ENTRY_COUNT 2

/* The versions of the map, which are also its epochs. */
#define PREPARING 1
#define STREAMING 2
#define MOVED 3
#define ROLLED_BACK 4
#define MOVED_AGAIN 5
#define TRANSFERRING 6
#define PURGING 7
#define RETIRING 8
#define IS_MOVED(version) (version == MOVED || version >= MOVED_AGAIN)
/* Otherwise a router asserts the whole shard, and adds no filter for follower rows. */
#define ASSERTS_RANGES(version) (version >= STREAMING && version < RETIRING)

mtype = { SERVING, CLOSED, RELEASED };

byte  map_version = PREPARING;
byte  source_epoch = PREPARING, leaving_epoch = PREPARING; /* a shard refuses older maps */
mtype source_mode = SERVING, new_mode = CLOSED;            /* of the moving range */
bit   source_has_row = 1, is_applier_connected = 1;
bit   leaving_entries[ENTRY_COUNT], successor_entries[ENTRY_COUNT];

/* A statement without a key must find the row exactly once, unless a shard refuses it. */
proctype Reader() {
    byte version = PREPARING;
end: do
    :: version = map_version
    :: d_step { version >= source_epoch && (IS_MOVED(version) -> new_mode == SERVING : true) &&
           (ASSERTS_RANGES(version) -> IS_MOVED(version) || source_mode == SERVING : source_mode != CLOSED) ->
           assert((source_has_row && !(ASSERTS_RANGES(version) && IS_MOVED(version))) + IS_MOVED(version) == 1) }
    od
}

/* The reverse stream can insert the follower row until its session is ended. */
proctype Applier() {
end: atomic { is_applier_connected && source_mode != SERVING -> source_has_row = 1 }
}

/* applier.Applier.DeleteMovedRows */
proctype Purger() {
end: map_version >= PURGING;
#ifndef BUG_APPLIER_SURVIVES
    is_applier_connected = 0;
#endif
#ifndef BUG_RELEASE_BEFORE_DELETE
    source_has_row = 0;
#endif
    atomic {
        source_mode = RELEASED;
#ifndef BUG_NO_RELEASE_EPOCH
        source_epoch = PURGING;
#endif
    }
    source_has_row = 0
}

/* A router stores an entry on each of its shards before it commits the row. It starts again if one refuses. */
proctype EntryWriter(byte entry) {
    byte version;
    do
    :: version = map_version;
#ifdef BUG_NO_DUAL_WRITE
       if :: version >= RETIRING -> successor_entries[entry] = 1 :: else -> skip fi;
#else
       if :: version >= TRANSFERRING -> successor_entries[entry] = 1 :: else -> skip fi;
#endif
       if
       :: atomic { version >= leaving_epoch -> leaving_entries[entry] = 1 }; break
       :: else -> skip
       fi
    od;
end: atomic { map_version == RETIRING -> assert(successor_entries[entry]) }
}

inline cut_range(from_mode, to_mode, version) {
    from_mode = CLOSED; map_version = version; to_mode = SERVING
}

init {
    byte entry;
    atomic { run Reader(); run Applier(); run Purger(); run EntryWriter(0); run EntryWriter(1) }
    map_version = STREAMING;
    cut_range(source_mode, new_mode, MOVED);
    cut_range(new_mode, source_mode, ROLLED_BACK);
    cut_range(source_mode, new_mode, MOVED_AGAIN);

    map_version = TRANSFERRING; /* workflow.driver.transferLookupEntries */
#ifndef BUG_NO_TRANSFER_EPOCH
    leaving_epoch = TRANSFERRING;
#endif
    for (entry : 0 .. ENTRY_COUNT - 1) {
        if :: leaving_entries[entry] -> successor_entries[entry] = 1 :: else -> skip fi
    }

    map_version = PURGING; /* workflow.driver.waitForPurge */
    source_mode == RELEASED;
    map_version = RETIRING
}
