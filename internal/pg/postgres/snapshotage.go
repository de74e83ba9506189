package postgres

// MaxSnapshotAgeSQL is the number of transactions for which pgrekey may hold a snapshot of a serving shard. It is half of
// the distance to a wraparound, or the age from which every vacuum would run in its failsafe mode if that is lower.
const MaxSnapshotAgeSQL = `least(1000000000,
	greatest(current_setting('vacuum_failsafe_age')::bigint, current_setting('autovacuum_freeze_max_age')::bigint))`
