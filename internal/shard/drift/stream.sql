-- Returns the digests of ScopeStream.
SELECT 'the replica identity or the publication of table ' || formatted_name,
    ROW(relreplident, (SELECT indkey FROM pg_index WHERE indrelid = prrelid AND indisreplident),
        pubinsert, pubupdate, pubdelete, pubtruncate, prattrs, prqual IS NULL)::text
FROM pg_publication
JOIN pg_publication_rel ON prpubid = pg_publication.oid
JOIN application_relation ON application_relation.oid = prrelid
WHERE starts_with(pubname, 'pgrekey_')
UNION ALL
SELECT format('trigger "%s" of %s, which needs ENABLE ALWAYS,', tgname, formatted_name),
    md5(pg_get_triggerdef(pg_trigger.oid) || tgenabled::text)
FROM pg_trigger JOIN application_relation ON application_relation.oid = tgrelid
WHERE tgname = '~pgrekey_log_identity'
