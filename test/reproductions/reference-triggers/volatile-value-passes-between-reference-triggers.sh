#!/usr/bin/env bash
# Trigger: a reference table's trigger stores a value in sharded rows. The value is volatile, and comes from another trigger's setting,
# or from a field of NEW that is overwritten afterwards. A third table's trigger has a volatile WHEN clause.
# Expected: both shards store the same values, or 0A000. Actual: each shard stores its own.
# WITHOUT_TRIGGER=1 uses a constant.
. "$(dirname "$0")/../lib.sh"
value='random()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || value=0.25
format_trigger() { # NAME FIRING STATEMENT
    echo "CREATE FUNCTION $1() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN $3; RETURN NEW; END \$\$;
          CREATE TRIGGER $1 $2 EXECUTE FUNCTION $1();"
}
start_cluster --reference-table by_setting --reference-table by_field --reference-table by_condition --assume-colocated all <<SQL
CREATE TABLE customers (customer_id bigint PRIMARY KEY, token text);
CREATE TABLE by_setting (id int PRIMARY KEY, draft text, token text);
CREATE TABLE by_field (LIKE by_setting INCLUDING ALL);
CREATE TABLE by_condition (LIKE by_setting INCLUDING ALL);
$(format_trigger a_set "AFTER INSERT ON by_setting FOR EACH ROW" "PERFORM set_config('app.token', $value::text, true)")
$(format_trigger b_store "AFTER INSERT ON by_setting FOR EACH ROW" "UPDATE customers SET token = current_setting('app.token')")
$(format_trigger c_assign "BEFORE INSERT ON by_field FOR EACH ROW" "NEW.draft := $value; NEW.token := NEW.draft")
$(format_trigger d_store "BEFORE INSERT ON by_field FOR EACH ROW" "UPDATE customers SET token = NEW.token")
$(format_trigger e_overwrite "BEFORE INSERT ON by_field FOR EACH ROW" "NEW.draft := ''; NEW.token := ''")
$(format_trigger f_append "AFTER INSERT ON by_condition FOR EACH ROW WHEN ($value < 0.5)" "UPDATE customers SET token = token || NEW.id")
SQL
run_sql "INSERT INTO customers VALUES (1), (2)"
divergent_tables=()
for table in by_setting by_field by_condition; do
    run_sql "UPDATE customers SET token = ''"
    try_sql "INSERT INTO $table SELECT generate_series(1, 64)" || is_sql_refusal || report_fault "success or a refusal for $table" "$result"
    is_sql_true "SELECT min(token) = max(token) FROM customers" || divergent_tables+=("$table")
done
assert_equal "tables whose triggers diverge:" none "${divergent_tables[*]:-none}"
