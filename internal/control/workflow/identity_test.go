package workflow_test

import (
	"testing"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// Each table has values that are equal for its type but not for a client, or the other way around in their binary format.
func TestWorkflow_IdentifiesRowsByTheirVisibleValues(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newFixture(t, `
			CREATE TYPE sample AS (totals integer[]);
			CREATE DOMAIN totals AS integer[];
			CREATE TABLE readings (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, name text, plain integer[], nested sample, named totals);
			CREATE TABLE paths (customer_id bigint, tenant_id bigint, path integer[], name text, PRIMARY KEY (customer_id, tenant_id, path));
			CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			CREATE TABLE tags (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, name text COLLATE caseless NOT NULL, position integer);
			CREATE UNIQUE INDEX ON tags (customer_id, tenant_id, name COLLATE "C");
			CREATE TABLE prices (customer_id bigint, tenant_id bigint, amount numeric, name text, PRIMARY KEY (customer_id, tenant_id, amount))`)
		f.writeHotRows(`
			INSERT INTO readings SELECT :customer, :tenant, name, bitmapped, ROW(bitmapped::integer[])::sample, bitmapped
			FROM unnest('{updated,deleted,kept}'::text[]) AS name, LATERAL (SELECT (ARRAY[1, 2, NULL::integer])[1:2]) AS slice (bitmapped);
			INSERT INTO paths VALUES (:customer, :tenant, (ARRAY[1, NULL::integer])[1:1], 'first');
			INSERT INTO tags VALUES (:customer, :tenant, 'Bob', 1), (:customer, :tenant, 'bob', 2), (:customer, :tenant, 'BOB', 3);
			INSERT INTO prices VALUES (:customer, :tenant, 1.0, 'first')`)
		f.startMove()
		f.runRequest(shardmap.CommandCutover, 100)
		f.writeHotRows(`
			UPDATE readings SET name = 'changed' WHERE name = 'updated'; DELETE FROM readings WHERE name = 'deleted';
			UPDATE paths SET name = 'second';
			DELETE FROM tags WHERE position = 1; UPDATE tags SET position = 4 WHERE position = 2;
			UPDATE prices SET amount = 1.00`)
		f.runRequest(shardmap.CommandRollback, 0)
		f.runRequest(shardmap.CommandVerify, 0)
		f.requireLayoutsEqualOracle()
	})
}
