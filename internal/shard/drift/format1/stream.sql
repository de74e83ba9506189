-- Returns the digests of ScopeStream.
SELECT 'the replica identity or the publication of table ' || formatted_name,
    ROW(relreplident, (SELECT indkey FROM pg_index WHERE indrelid = prrelid AND indisreplident),
        pubinsert, pubupdate, pubdelete, pubtruncate, prattrs, prqual IS NULL)::text
FROM pg_publication
JOIN pg_publication_rel ON prpubid = pg_publication.oid
JOIN application_relation ON application_relation.oid = prrelid
WHERE starts_with(pubname, 'pgrekey_')
