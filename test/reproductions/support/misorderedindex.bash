# Creates the table vouchers with 3,000 rows on server 0, and then changes the sort order of the collation of its primary key, as an upgrade
# of glibc or ICU without REINDEX does. The update of pg_collation stands for that upgrade. With WITHOUT_TRIGGER, a REINDEX follows it.
# shellcheck disable=SC2154 # The variables are those of lib.sh.
create_table_with_misordered_index() {
    local locale_column
    start_server 0
    dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE COLLATION codes (provider = icu, locale = 'en');
        CREATE TABLE vouchers (customer_id bigint, tenant_id bigint, code text COLLATE codes, amount integer,
            PRIMARY KEY (customer_id, tenant_id, code));
        INSERT INTO vouchers SELECT 1, 1, 'V-' || number, 10 FROM generate_series(1, 3000) AS number" "VACUUM ANALYZE vouchers"
    dsn=${admin_dsns[0]} run_sql "SELECT attname FROM pg_attribute WHERE attrelid = 'pg_collation'::regclass AND attname ~ 'locale$'"
    locale_column=$result
    dsn=${admin_dsns[0]} run_sql "UPDATE pg_collation SET $locale_column = 'en-u-kn' WHERE collname = 'codes'"
    [[ ! ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[0]} run_sql "REINDEX TABLE vouchers"
}

delete_row_and_roll_back() {
    attach_servers 0 <<<SELECT
    run_move --shards 1
    assert_sql "deleted code" V-500 "DELETE FROM vouchers WHERE customer_id = 1 AND tenant_id = 1 AND code = 'V-500' RETURNING code"
    assert_pgrekey reshard rollback
    assert_sql "row count and sum" '2999|29990' "SELECT count(*), sum(amount) FROM vouchers"
}
