-- Returns a lockHolder for each transaction whose lock the backend $1 waits for, the oldest first.
WITH entry AS MATERIALIZED (
    SELECT coalesce(pid, 0) AS pid, virtualtransaction, granted, relation, :lock_target AS target FROM pg_locks
    WHERE (SELECT wait_event_type = 'Lock' FROM pg_stat_get_activity($1))
)
SELECT held.pid, held.virtualtransaction, target, coalesce(held.relation::regclass::text, ''),
    backend_type IS NOT DISTINCT FROM 'autovacuum worker',
    CASE WHEN held.pid = 0 THEN 'a prepared transaction'
         ELSE format('the transaction of backend %s (role %s, application_name %L, open since %s)',
                     held.pid, usename, application_name, date_trunc('second', xact_start)) END
FROM entry AS awaited JOIN entry AS held USING (target) LEFT JOIN pg_stat_activity AS activity ON activity.pid = held.pid
WHERE awaited.pid = $1 AND NOT awaited.granted AND held.granted AND held.pid IN (SELECT unnest(pg_blocking_pids($1)))
ORDER BY xact_start NULLS FIRST
