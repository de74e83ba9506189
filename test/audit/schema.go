package audit

import (
	"fmt"
	"slices"
)

// Account a has customer_id a % customerCount and tenant_id a % tenantCount. The counts are
// coprime, so neither key determines the other. Counter a starts in account a.
const (
	accountCount   = 120
	customerCount  = 17
	tenantCount    = 7
	walletCount    = 3
	initialBalance = 1000
)

// The tables pairs and rates have counters too, with their own intervals of ids. The counters 2n and 2n+1 of
// pairs are always incremented together. Their customer_id is their id, and the tenant_id of the odd one changes.
const (
	firstPairID, pairCount = 1000, 24
	firstRateID, rateCount = 2000, 3
)

// All rows of the table samples together are the counter bulkID. A stream applies that many changes in parallel.
const bulkID, sampleCount = 1500, 1600

// ReferenceTable is the table of which every shard needs a copy.
const ReferenceTable = "rates"

// counterColumns is the id, the value, the operation that wrote the value, and 1 if the body is intact.
const counterColumns = "id, value, operation_id, (md5(body) = digest)::integer"

// tableQueries is in the order of the tables of Record.
var tableQueries = []string{
	"SELECT " + counterColumns + " FROM public.counters UNION ALL SELECT " + counterColumns +
		" FROM public.pairs NATURAL JOIN public.pair_children",
	"SELECT account_id, slot, balance FROM public.wallets",
	"SELECT id, operation_id, account_id, source_slot, target_slot, amount FROM public.transfers",
	"SELECT name, account_id FROM public.names",
	"SELECT " + counterColumns + " FROM public.rates",
	"SELECT value, operation_id FROM public.samples",
	"SELECT operation_id FROM public.migrations",
	"SELECT substr(attname, 7)::bigint FROM pg_attribute JOIN pg_class ON oid = attrelid WHERE relkind = 'r' AND attname ~ '^added_[0-9]+$'",
	"SELECT id, operation_id, line_index FROM public.imports",
}

// FormatSchema returns the audit's tables with their initial rows. A counter's body is stored out of line.
func FormatSchema() string {
	const keys = "customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL"
	return fmt.Sprintf(`
CREATE TABLE public.counters (%[1]s, id bigint PRIMARY KEY, value bigint NOT NULL, operation_id bigint NOT NULL, body text NOT NULL, digest text NOT NULL);
CREATE TABLE public.wallets (%[1]s, slot bigint, balance bigint NOT NULL, PRIMARY KEY (customer_id, tenant_id, account_id, slot));
CREATE TABLE public.transfers (%[1]s, id bigserial PRIMARY KEY, operation_id bigint NOT NULL, source_slot bigint NOT NULL, target_slot bigint NOT NULL, amount bigint NOT NULL);
CREATE TABLE public.imports (%[1]s, id bigint PRIMARY KEY DEFAULT nextval('public.transfers_id_seq'), operation_id bigint NOT NULL, line_index bigint NOT NULL);
CREATE TABLE public.names (%[1]s, name bigint PRIMARY KEY);
INSERT INTO public.counters SELECT a %% %[3]d, a %% %[4]d, a, a, 0, 0, body, md5(body) FROM generate_series(0, %[2]d - 1) AS a,
    LATERAL (SELECT string_agg(md5(a || '/' || part), '' ORDER BY part) FROM generate_series(1, 200) AS part) AS generated (body);
INSERT INTO public.wallets SELECT a %% %[3]d, a %% %[4]d, a, slot, %[6]d FROM generate_series(0, %[2]d - 1) AS a, generate_series(0, %[5]d - 1) AS slot;
CREATE TABLE public.pairs (LIKE public.counters INCLUDING INDEXES, UNIQUE (customer_id, tenant_id, account_id, id));
CREATE TABLE public.pair_children (%[1]s, id bigint PRIMARY KEY,
    FOREIGN KEY (customer_id, tenant_id, account_id, id) REFERENCES public.pairs (customer_id, tenant_id, account_id, id) ON UPDATE CASCADE);
CREATE TABLE public.rates (id bigint PRIMARY KEY, value bigint NOT NULL, operation_id bigint NOT NULL, body text NOT NULL, digest text NOT NULL);
CREATE TABLE public.migrations (operation_id bigint PRIMARY KEY);
INSERT INTO public.pairs SELECT p, p, p, p, 0, 0, body, md5(body) FROM generate_series(%[7]d, %[7]d + 2 * %[8]d - 1) AS p,
    LATERAL (SELECT string_agg(md5(p || '/' || part), '' ORDER BY part) FROM generate_series(1, 200) AS part) AS generated (body);
INSERT INTO public.pair_children SELECT customer_id, tenant_id, account_id, id FROM public.pairs;
INSERT INTO public.rates SELECT r, 0, 0, '', md5('') FROM generate_series(%[9]d, %[9]d + %[10]d - 1) AS r;
CREATE TABLE public.samples (%[1]s, id bigint PRIMARY KEY, value bigint NOT NULL, operation_id bigint NOT NULL);
INSERT INTO public.samples SELECT s %% %[3]d, s %% 50, s, s, 0, 0 FROM generate_series(1, %[11]d) AS s;
`, keys, accountCount, customerCount, tenantCount, walletCount, initialBalance, firstPairID, pairCount, firstRateID, rateCount, sampleCount)
}

// isMobile reports whether the customer_id and account_id of a counter change. Its tenant_id never does.
func isMobile(counterID int64) bool { return counterID%2 == 1 }

// formatKeyCondition returns a condition that selects account by both keys, the old key, the new key or,
// for a higher variant, neither. Adding zero hides a value from the router.
func formatKeyCondition(account int64, variant int) string {
	oldKey := fmt.Sprintf("customer_id = %d", account%customerCount)
	newKey := fmt.Sprintf("tenant_id = %d AND account_id = %d", account%tenantCount, account)
	neither := fmt.Sprintf("account_id + 0 = %d", account)
	return []string{oldKey + " AND " + newKey, oldKey + " AND " + neither, newKey, neither}[min(variant, 3)]
}

func listAccounts(isSelected func(account int64) bool) (accounts []int64) {
	for account := range int64(accountCount) {
		if isSelected(account) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// listCounterIDs returns the ids of all counters in ascending order.
func listCounterIDs() (ids []int64) {
	for _, interval := range [][2]int64{{0, accountCount}, {firstPairID, 2 * pairCount}, {bulkID, 1}, {firstRateID, rateCount}} {
		for offset := range interval[1] {
			ids = append(ids, interval[0]+offset)
		}
	}
	return ids
}

// mergeSamples returns the counter bulkID with counterColumns. It is intact if there are sampleCount equal rows.
func mergeSamples(rows [][]int64) [][]int64 {
	if len(rows) != sampleCount || slices.ContainsFunc(rows, func(row []int64) bool { return !slices.Equal(row, rows[0]) }) {
		return [][]int64{{bulkID, int64(len(rows)), 0, 0}}
	}
	return [][]int64{{bulkID, rows[0][0], rows[0][1], 1}}
}
