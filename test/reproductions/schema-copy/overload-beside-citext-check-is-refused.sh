#!/usr/bin/env bash
# A migration creates the common helper round(float8, int). The schema has a CHECK with IS DISTINCT FROM on a citext column.
# Expected: success, as with bb0fcaa. Actual: a refusal that does not name the helper. WITHOUT_TRIGGER=1 renames the helper.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

function_name=round; [[ ! ${WITHOUT_TRIGGER:-} ]] || function_name=round_float
start_cluster --shards 1 <<SQL
CREATE EXTENSION citext;
CREATE TABLE users (customer_id int NOT NULL, tenant_id int NOT NULL, email citext, backup_email citext, id bigserial PRIMARY KEY,
    CHECK (email IS DISTINCT FROM backup_email));
SQL
try_sql "CREATE FUNCTION $function_name(float8, int) RETURNS numeric IMMUTABLE RETURN round(\$1::numeric, \$2)" ||
    report_fault "a created function" "$result"
