package workflow_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// numberedSchema stores bigint sequence values where the catalogs do not show that they must be small.
const numberedSchema = `GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE app;
	CREATE SEQUENCE late_numbers; CREATE SEQUENCE trigger_numbers CACHE 10; CREATE SEQUENCE codes; CREATE SEQUENCE blocks INCREMENT 50;
	CREATE TABLE tickets (customer_id bigint, tenant_id bigint, id bigint GENERATED ALWAYS AS IDENTITY,
		late_number integer DEFAULT nextval('public.late_numbers'::text), trigger_number numeric(6),
		code text DEFAULT lpad(nextval('codes')::text, 6, '0'), block bigint DEFAULT nextval('blocks'), PRIMARY KEY (customer_id, tenant_id, id));
	CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN NEW.trigger_number := nextval('trigger_numbers'); RETURN NEW; END $$;
	CREATE TRIGGER set_number BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION set_number();
	RESET ROLE`

// insertDuring calls run while clients insert into table, and requires that each of them gets ascending ids.
func (f *migrationFixture) insertDuring(table string, run func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer isStopped.Store(true)
	for owner := range 6 {
		conn := f.connectRouter(f.routerAddress)
		clients.Go(func() {
			// The delays differ, so that some shards advance faster than others.
			query := fmt.Sprintf("INSERT INTO %s (customer_id, tenant_id) VALUES (%d, %[2]d) RETURNING id, pg_sleep(0.002 * (1 + %[2]d ^ 2))::text",
				table, owner)
			for id, previousID, isLast := int64(0), int64(0), false; !isLast; previousID = id {
				isLast = isStopped.Load()
				if !assert.NoError(f.t, conn.QueryRow(f.t.Context(), query).Scan(&id, nil)) || !assert.Greater(f.t, id, previousID) {
					return
				}
			}
		})
	}
	run()
}

func TestWorkflow_SequenceValuesStaySmallUniqueAndAscending(t *testing.T) {
	t.Parallel()
	f := &migrationFixture{fixture: newFixture(t, numberedSchema)}
	f.routerAddress = f.startRouter(f.store.view)
	f.client = f.connectRouter(f.routerAddress)
	f.insertDuring("tickets", func() {
		f.startMove()
		f.waitUntilStreaming()
		f.executeSQL(f.client, "CREATE TABLE replies (customer_id bigint, tenant_id bigint, id serial, PRIMARY KEY (customer_id, tenant_id, id))")
		f.insertDuring("replies", func() {
			f.runRequest(shardmap.CommandCutover, 50)
			f.runRequest(shardmap.CommandRollback, 0)
			f.runRequest(shardmap.CommandCutover, 100)
			// Only the lock can advance the old shards that far in time.
			f.executeSQL(f.client, "SELECT count(nextval('replies_id_seq')) FROM generate_series(1, 2000000)")
			f.runRequest(shardmap.CommandRollback, 0)
			f.runRequest(shardmap.CommandCutover, 100)
			f.runRequest(shardmap.CommandRetire, 0)
		})
	})
	for _, expression := range []string{"id", "late_number", "trigger_number", "code", "(block / 50)"} {
		isSeen := map[string]bool{}
		for _, value := range f.queryTexts(f.client, "SELECT "+expression+"::text FROM tickets") {
			require.False(t, isSeen[value], "%s is %s twice", expression, value)
			isSeen[value] = true
		}
	}
	for _, query := range []string{
		"SELECT increment::text FROM information_schema.sequences WHERE sequence_name = 'blocks'",
		"SELECT information_schema.sequences.increment::text FROM information_schema.sequences WHERE sequence_name = 'blocks'",
		"SELECT pg_sequences.increment_by::text FROM pg_sequences WHERE sequencename = 'blocks'",
	} {
		require.Equal(t, []string{"50"}, f.queryTexts(f.client, query))
	}

	f.executeSQL(f.client, "TRUNCATE replies RESTART IDENTITY; ALTER SEQUENCE replies_id_seq AS bigint")
	for owner := range 12 {
		f.executeSQL(f.client, fmt.Sprintf("INSERT INTO replies (customer_id, tenant_id) VALUES (%d, %[1]d)", owner))
	}
	require.Len(t, f.queryTexts(f.client, "SELECT DISTINCT id::text FROM replies WHERE id < 200"), 12)
}
