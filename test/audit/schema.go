package audit

import "fmt"

// Account a has customer_id a % customerCount and tenant_id a % tenantCount. The counts are
// coprime, so neither key determines the other. Counter a starts in account a.
const (
	accountCount   = 120
	customerCount  = 17
	tenantCount    = 7
	walletCount    = 3
	initialBalance = 1000
)

// counterColumns is the id, the value, the operation that wrote the value, and 1 if the body is intact.
const counterColumns = "id, value, operation_id, (md5(body) = digest)::integer"

// tableQueries is in the order of the tables of Record.
var tableQueries = []string{
	"SELECT " + counterColumns + " FROM public.counters",
	"SELECT account_id, slot, balance FROM public.wallets",
	"SELECT id, operation_id, account_id, source_slot, target_slot, amount FROM public.transfers",
	"SELECT name, account_id FROM public.names",
}

// FormatSchema returns the audit's tables with their initial rows. A counter's body is stored out of line.
func FormatSchema() string {
	const keys = "customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL"
	return fmt.Sprintf(`
CREATE TABLE public.counters (%[1]s, id bigint PRIMARY KEY, value bigint NOT NULL, operation_id bigint NOT NULL, body text NOT NULL, digest text NOT NULL);
CREATE TABLE public.wallets (%[1]s, slot bigint, balance bigint NOT NULL, PRIMARY KEY (customer_id, tenant_id, account_id, slot));
CREATE TABLE public.transfers (%[1]s, id bigserial PRIMARY KEY, operation_id bigint NOT NULL, source_slot bigint NOT NULL, target_slot bigint NOT NULL, amount bigint NOT NULL);
CREATE TABLE public.names (%[1]s, name bigint PRIMARY KEY);
INSERT INTO public.counters SELECT a %% %[3]d, a %% %[4]d, a, a, 0, 0, body, md5(body) FROM generate_series(0, %[2]d - 1) AS a,
    LATERAL (SELECT string_agg(md5(a || '/' || part), '' ORDER BY part) FROM generate_series(1, 200) AS part) AS generated (body);
INSERT INTO public.wallets SELECT a %% %[3]d, a %% %[4]d, a, slot, %[6]d FROM generate_series(0, %[2]d - 1) AS a, generate_series(0, %[5]d - 1) AS slot;
`, keys, accountCount, customerCount, tenantCount, walletCount, initialBalance)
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
