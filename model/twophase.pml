/*
 * Two-phase commit of internal/shard/twophase: one router, a coordinator, two other participants and their resolvers.
 *
 * The router may stop for good at any step. The coordinator may lose its open transaction, and
 * a commit that its standbys lack, at any time. Each BUG_* flag removes one rule.
 */
#define COUNT 2

mtype = { working, prepared, committed, aborted, unreplicated };

mtype coordinator = working;
mtype part[COUNT] = working;
/* The coordinator's transaction has the decision row and its lock. */
bool is_recorded = false;
bool is_deleted = false;
bool is_acknowledged = false;

#define has_row (is_recorded && !is_deleted && (coordinator == committed || coordinator == unreplicated))
#define has_lock (is_recorded && coordinator == working)

inline finish(index, outcome) {
    atomic { if :: part[index] == prepared -> part[index] = outcome :: else fi }
}

active proctype router() {
    byte index;
#ifndef BUG_RECORD_AFTER_PREPARE
    atomic { coordinator == working -> is_recorded = true }
#endif
    for (index : 0 .. COUNT - 1) {
        atomic { part[index] == working -> part[index] = prepared }
    }
    atomic {
        coordinator == working -> is_recorded = true;
        if
        :: coordinator = committed
        :: coordinator = unreplicated /* A restart or a canceled wait makes the commit visible early. */
        fi
    }
    coordinator == committed;
#ifdef BUG_DELETE_BEFORE_FINISH
    is_deleted = true;
#endif
    for (index : 0 .. COUNT - 1) {
        finish(index, committed)
    }
    is_acknowledged = true;
    is_deleted = true
}

active proctype faults() {
    do
    :: atomic { coordinator == working -> coordinator = aborted }
    :: atomic { coordinator == unreplicated -> coordinator = aborted }
    :: atomic { coordinator == unreplicated -> coordinator = committed }
    :: atomic { part[0] == working -> part[0] = aborted }
    :: atomic { part[1] == working -> part[1] = aborted }
    od
}

proctype resolver(byte index) {
    bool is_committed;
    part[index] == prepared;
    atomic {
#ifndef BUG_IGNORE_LOCK
        !has_lock ->
#endif
        is_committed = has_row
    }
#ifndef BUG_NO_QUORUM_AFTER_READ
    /* The resolver's own commit succeeds only if the standbys get what it has read. */
    atomic {
        !is_committed || coordinator != aborted ->
        if :: is_committed -> coordinator = committed :: else fi
    }
#endif
    finish(index, (is_committed -> committed : aborted))
}

init { atomic { run resolver(0); run resolver(1) } }

#define is_any(outcome) (coordinator == outcome || part[0] == outcome || part[1] == outcome)

active proctype invariants() {
    assert(!(is_any(committed) && is_any(aborted)));
    assert(!is_acknowledged || part[0] == committed && part[1] == committed)
}
