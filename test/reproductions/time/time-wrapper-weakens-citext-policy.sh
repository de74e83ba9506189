#!/usr/bin/env bash
# cluster attach redefines a policy that calls now(). Its IS DISTINCT FROM on a citext column then compares text, and shows a hidden row.
# WITHOUT_TRIGGER=1 omits now().
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='AND created_at <= now()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition=''
start_server 0
dsn=${admin_dsns[0]} run_sql "ALTER ROLE mover BYPASSRLS"
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE EXTENSION citext;
    CREATE TABLE notes (customer_id int, id int, label citext, created_at timestamptz DEFAULT '2020-01-01', PRIMARY KEY (customer_id, id));
    INSERT INTO notes VALUES (1, 1, 'public'), (1, 2, 'Private');
    ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY hide_private ON notes USING (label IS DISTINCT FROM 'private' $condition)"
dsn=${admin_dsns[0]} assert_sql "the labels before attach" public "SET ROLE web" "SELECT label FROM notes"
attach_servers 0 <<<'SELECT 1'
dsn=${admin_dsns[0]} assert_sql "a direct client's labels after attach" public "SET ROLE web" "SELECT label FROM notes"
assert_sql "the router's labels" public "SELECT label FROM notes"
