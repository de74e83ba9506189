# Set-up of the scripts in which a follower has the last copy of a row. Source it after lib.sh.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.
has_trigger() { [[ ${WITHOUT_TRIGGER:-} != 1 ]]; }
start_move_with_last_copy() { # after the cutover, only the old shard has the row of customer 42, and `verify` has reported that
    start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
        INSERT INTO orders SELECT n, n FROM generate_series(1, 100) n"
    run_move --shards=1 --no-default-lookups
    # The reverse stream skips changes that have an origin of pgrekey, so this simulates a row that the owner has lost.
    run_on_layout target "SELECT pg_replication_origin_create('pgrekey_test')" "SELECT pg_replication_origin_session_setup('pgrekey_test')" \
        "SET session_replication_role = replica" "DELETE FROM orders WHERE customer_id = 42"
    ! try_pgrekey reshard verify && [[ $result == *--discard-follower-rows* ]] || fail_setup "verify reported no last copy: $result"
}
assert_last_copy_exists() { # LABEL
    run_on_layout current "SELECT count(*) FROM orders WHERE customer_id = 42"
    assert_equal "$1 the count of row 42 on the old shard to be" 1 "$result"
}
