#!/usr/bin/env bash
# A tree of categories (a reference table, ON DELETE SET NULL) has a slug trigger for UPDATE OF name, which uses no table, and an AFTER row trigger that writes sharded rows.
# Promise: sql.md "Reference tables" refuses only UPDATE OF code that writes sharded tables. Expected, as in release 0.2.0: the DELETE of a parent succeeds.
# Actual: 0A000 that names the slug trigger. WITHOUT_TRIGGER=1 omits "OF name".
. "$(dirname "$0")/../lib.sh"
column_clause='OF name'; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || column_clause=''
start_cluster --reference-table categories --assume-colocated all <<SQL
CREATE TABLE categories (id int PRIMARY KEY, name text, slug text, parent_id int REFERENCES categories ON DELETE SET NULL);
CREATE TABLE products (customer_id bigint PRIMARY KEY, category_id int, category_name text);
INSERT INTO categories VALUES (1, 'A', 'a', NULL), (2, 'B', 'b', 1);
CREATE FUNCTION set_slug() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.slug := lower(NEW.name); RETURN NEW; END';
CREATE TRIGGER set_slug BEFORE UPDATE $column_clause ON categories FOR EACH ROW EXECUTE FUNCTION set_slug();
CREATE FUNCTION copy_name() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE products SET category_name = NEW.name WHERE category_id = NEW.id; RETURN NULL; END';
CREATE TRIGGER copy_name AFTER UPDATE ON categories FOR EACH ROW EXECUTE FUNCTION copy_name();
SQL
assert_sql "remaining category" "2|" "DELETE FROM categories WHERE id = 1" "SELECT id, parent_id FROM categories"
echo "as expected"
