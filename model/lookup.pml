/*
 * A read by a value of a lookup index (internal/shard/lookup), on a router whose map can be of any age.
 *
 * One row has the value. A writer inserts it, updates it and moves it between two ranges, while ranges are cut and rolled back.
 * The read must return the row once, with every write that was acknowledged before it began. A refused read returns nothing.
 * It takes the ordinary route, or a tentative one of internal/sql/sqlroute/probe.go, whose cache can name any shard.
 * A cut is one step, since cutover.pml checks it. Each BUG_* flag removes one rule.
 */
#define RANGE_COUNT 2
/* Range r belongs to new shard r. */
#define OLD_SHARD 2
#define SHARD_COUNT 3
#define NONE 255
#define MAX_WRITE_COUNT 4
#define MAX_CUT_COUNT 3

bool is_moved[RANGE_COUNT];
byte map_epoch, shard_epoch[SHARD_COUNT], index_epoch;
bool has_entry[RANGE_COUNT], is_queued[RANGE_COUNT];
/* The visible version of the row in each range, or 0. */
byte version[RANGE_COUNT], last_version, acknowledged_version;
/* The number of transactions on two shards that each shard shows. */
byte digest[SHARD_COUNT];
/* A relocation blocks cuts. It stays prepared on one shard after its coordinator has committed. */
bool is_relocating;
byte prepared_shard = NONE, coordinator = NONE;

#define get_owner(range) (is_moved[range] -> range : OLD_SHARD)

/* The old layout does not maintain the index. The applier queues the entries of its rows. */
inline require_entry(range) {
    if :: is_moved[range] -> has_entry[range] = true :: else -> is_queued[range] = true fi
}

inline update_row(range) {
    last_version++; version[range] = last_version; acknowledged_version = last_version
}

active proctype writer() {
    byte range, source, moved_version;
    select (range : 0 .. RANGE_COUNT - 1);
#ifdef BUG_ENTRY_AFTER_COMMIT
    atomic { update_row(range) }
    atomic { require_entry(range) }
#else
    atomic { require_entry(range); update_row(range) }
#endif
    do
    :: atomic { last_version < MAX_WRITE_COUNT -> update_row(range) }
    :: atomic {
           last_version < MAX_WRITE_COUNT && get_owner(0) == get_owner(1) ->
           version[range] = 0; range = 1 - range; require_entry(range); update_row(range)
       }
    :: atomic {
           last_version < MAX_WRITE_COUNT && get_owner(0) != get_owner(1) ->
           source = range; range = 1 - range; require_entry(range); is_relocating = true; last_version++; moved_version = last_version
       }
       if
       :: atomic { coordinator = get_owner(source); prepared_shard = get_owner(range); version[source] = 0; digest[coordinator]++ }
          atomic { version[range] = moved_version; digest[prepared_shard]++; prepared_shard = NONE }
       :: atomic { coordinator = get_owner(range); prepared_shard = get_owner(source); version[range] = moved_version; digest[coordinator]++ }
          /* Another client can already update the row on the coordinator. */
          if :: atomic { update_row(range) } :: skip fi;
          atomic { version[source] = 0; digest[prepared_shard]++; prepared_shard = NONE }
       fi;
       atomic { acknowledged_version = last_version; is_relocating = false; coordinator = NONE; source = 0; moved_version = 0 }
    od
}

active proctype cutter() {
    byte range;
    do
    :: atomic {
           map_epoch < MAX_CUT_COUNT && !is_relocating ->
           select (range : 0 .. RANGE_COUNT - 1);
           map_epoch++;
#ifndef BUG_NO_FLUSH
           if :: !is_moved[range] -> has_entry[range] = has_entry[range] || is_queued[range] :: else fi;
#endif
#ifndef BUG_NO_ROLLBACK_EPOCH
           if :: is_moved[0] && is_moved[1] -> index_epoch = map_epoch; shard_epoch[0] = map_epoch; shard_epoch[1] = map_epoch :: else fi;
#endif
           is_moved[range] = !is_moved[range];
           shard_epoch[get_owner(range)] = map_epoch;
           range = 0
       }
    od
}

/* The router's state. A set of shards is a bit mask. */
bool knows_moved[RANGE_COUNT], has_new_digest;
byte router_epoch, known_digest[SHARD_COUNT], targets, repeated_targets, unread, min_version, row_count, row_version, residue;

#define get_known_owner(range) (knows_moved[range] -> range : OLD_SHARD)
#define contains(shards, shard) ((shards >> shard) & 1)
#define select_owner(range) (!knows_moved[range] || has_entry[range] -> 1 << get_known_owner(range) : 0)
#define serves(shard, range) (get_known_owner(range) != shard || get_owner(range) == shard)
#define has_several(shards) (shards & (shards - 1))

/* A lookup without an entry selects any owner, which computes the result for no rows. */
inline find_targets(shards) {
    atomic {
        index_epoch <= router_epoch ->
        shards = select_owner(0) | select_owner(1);
        if :: shards == 0 -> shards = 1 :: else fi
    }
}

inline add_row(shard, range) {
    if :: get_known_owner(range) == shard && version[range] > 0 -> row_count++; row_version = version[range] :: else fi
}

/* One snapshot, with the fence's assertion and the filter. */
inline read_rows(shard) {
    shard_epoch[shard] <= router_epoch && serves(shard, 0) && serves(shard, 1) -> add_row(shard, 0); add_row(shard, 1)
}

inline read_with_report(shard) {
    contains(unread, shard) && (prepared_shard != shard || contains(targets, coordinator));
    atomic {
        read_rows(shard);
        has_new_digest = has_new_digest || digest[shard] != known_digest[shard];
        residue = residue ^ (digest[shard] - known_digest[shard] + (known_coordinator == shard));
        unread = unread & ~(1 << shard)
    }
}

/* The coordinator of a relocation that was half committed when the router took known_digest. */
byte known_coordinator = NONE;

inline read_after_lookup() {
    find_targets(targets);
    unread = targets;
    do
    :: read_with_report(0)
    :: read_with_report(1)
    :: read_with_report(OLD_SHARD)
    :: unread == 0 -> break
    od;
#ifndef BUG_NO_RESIDUE
    !has_several(targets) || residue == 0;
#endif
#ifndef BUG_NO_REPEATED_LOOKUP
    if :: has_new_digest -> find_targets(repeated_targets); repeated_targets == targets :: else fi
#endif
}

/* Returns only if it has found the row. */
inline probe_shard(shard) {
#ifndef BUG_NO_PREPARED_CHECK
    prepared_shard != shard;
#endif
    atomic { read_rows(shard) }
#ifndef BUG_ACCEPT_EMPTY_PROBE
    row_count > 0
#endif
}

inline read_before_lookup(shard) {
#ifdef BUG_LOOKUP_BEFORE_SNAPSHOT
    find_targets(targets);
    atomic { read_rows(shard) }
#else
    atomic { read_rows(shard) }
    find_targets(targets);
#endif
    targets == 1 << shard
}

active proctype reader() {
    byte cached_shard;
    atomic { router_epoch = map_epoch; knows_moved[0] = is_moved[0]; knows_moved[1] = is_moved[1] }
    atomic {
        min_version = acknowledged_version;
        known_digest[0] = digest[0]; known_digest[1] = digest[1]; known_digest[OLD_SHARD] = digest[OLD_SHARD];
        known_coordinator = (prepared_shard != NONE -> coordinator : NONE)
    }
    if
    :: read_after_lookup()
    :: atomic { select (cached_shard : 0 .. OLD_SHARD); get_known_owner(0) == cached_shard || get_known_owner(1) == cached_shard }
       if :: probe_shard(cached_shard) :: read_before_lookup(cached_shard) fi
    fi;
    assert(row_count <= 1 && row_version >= min_version)
}
