package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// The kinds of violation of transfers.
const (
	NotAtomic           ViolationKind = "not_atomic"           // A transfer is stored or read in part, or against its outcome.
	MoneyNotConserved   ViolationKind = "money_not_conserved"  // Balances differ from the entries, or a customer's do not add up to 0.
	PreparedTransaction ViolationKind = "prepared_transaction" // A prepared transaction is left.
)

// Entry is one half of a stored transfer. Its Balance is not stored.
type Entry struct {
	history.AccountState
	TransferID, Amount int64
}

// Ledger is the stored state of the accounts.
type Ledger struct {
	Accounts []history.AccountState
	Entries  []Entry
	// PreparedNames has the prepared transactions that did not end.
	PreparedNames []string
}

// resolutionTimeout bounds the wait for the prepared transactions of the last faults.
const resolutionTimeout = 20 * time.Second

// ReadLedger reads the accounts of the shards. No transfer may be running.
func (s Shards) ReadLedger(ctx context.Context) (*Ledger, error) {
	ledger := &Ledger{}
	for deadline := time.Now().Add(resolutionTimeout); ; time.Sleep(100 * time.Millisecond) {
		names, err := queryShards(ctx, s, "SELECT gid FROM pg_prepared_xacts", pgx.RowTo[string])
		if ledger.PreparedNames = names; err != nil {
			return nil, err
		} else if len(names) == 0 || time.Now().After(deadline) {
			break
		}
	}
	var accountErr, entryErr error
	ledger.Accounts, accountErr = queryShards(ctx, s, "SELECT customer_id, tenant_id, account_id, version, balance FROM public.accounts",
		pgx.RowToStructByPos[history.AccountState])
	ledger.Entries, entryErr = queryShards(ctx, s,
		"SELECT customer_id, tenant_id, account_id, version, 0, transfer_id, amount FROM public.account_entries", pgx.RowToStructByPos[Entry])
	return ledger, errors.Join(accountErr, entryErr)
}

func queryShards[Row any](ctx context.Context, shards Shards, sql string, convert pgx.RowToFunc[Row]) (result []Row, err error) {
	for shardIndex, dsn := range shards {
		conn, err := pgx.Connect(ctx, dsn)
		if err == nil {
			rows, _ := conn.Query(ctx, sql) // AppendRows returns the error.
			result, err = pgx.AppendRows(result, rows, convert)
			_ = conn.Close(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("read shard %d: %w", shardIndex, err)
		}
	}
	return result, nil
}

// transferChecker has what the ledger says about the past.
type transferChecker struct {
	report *Report
	// isStored has every state that an account has had.
	isStored map[history.AccountState]bool
	// storedStates has the states that each transfer produced.
	storedStates map[int64][]history.AccountState
	// accountCounts is by customer.
	accountCounts map[int64]int
}

// CheckTransfers returns the violations in options.Transfers and ledger. Of options it also uses AllowErrors and WriteWaitLimit.
func CheckTransfers(options Options, ledger *Ledger) *Report {
	c := &transferChecker{
		report:   &Report{Violations: map[ViolationKind]*Finding{}, OperationCount: len(options.Transfers)},
		isStored: map[history.AccountState]bool{}, storedStates: map[int64][]history.AccountState{}, accountCounts: map[int64]int{},
	}
	for _, name := range ledger.PreparedNames {
		c.report.addViolation(PreparedTransaction, "%s is still prepared", name)
	}
	c.replayLedger(ledger)
	byCustomer := map[int64][]*history.Transfer{}
	for index := range options.Transfers {
		transfer := &options.Transfers[index]
		c.checkOutcome(&options, transfer)
		c.checkAtomicity(transfer)
		if transfer.Outcome == history.OutcomeSucceeded {
			byCustomer[transfer.CustomerID] = append(byCustomer[transfer.CustomerID], transfer)
		}
	}
	for transferID, states := range c.storedStates {
		c.report.addViolation(UnexpectedRow, "no client sent transfer %d, which produced %+v", transferID, states)
	}
	for _, transfers := range byCustomer {
		c.checkReads(transfers)
	}
	return c.report
}

// replayLedger requires that the entries of each account have consecutive versions and lead to its stored state.
func (c *transferChecker) replayLedger(ledger *Ledger) {
	states, sums := map[int64]history.AccountState{}, map[int64]int64{}
	for _, account := range ledger.Accounts {
		if _, isDuplicate := states[account.AccountID]; isDuplicate {
			c.report.addViolation(DuplicatedRow, "account %+v is stored more than once", account)
		}
		sums[account.CustomerID] += account.Balance
		c.accountCounts[account.CustomerID]++
		account.Version, account.Balance = 0, 0
		states[account.AccountID], c.isStored[account] = account, true
	}
	for _, entry := range slices.SortedFunc(slices.Values(ledger.Entries), func(a, b Entry) int { return cmp.Compare(a.Version, b.Version) }) {
		state := states[entry.AccountID]
		if state.Version, state.Balance = state.Version+1, state.Balance+entry.Amount; state.Version != entry.Version {
			c.report.addViolation(MoneyNotConserved, "entry %+v follows version %d", entry, state.Version-1)
		}
		states[entry.AccountID], c.isStored[state] = state, true
		c.storedStates[entry.TransferID] = append(c.storedStates[entry.TransferID], state)
	}
	for _, account := range ledger.Accounts {
		if account != states[account.AccountID] || sums[account.CustomerID] != 0 {
			c.report.addViolation(MoneyNotConserved, "account %+v: its entries lead to %+v, and the customer's balances add up to %d",
				account, states[account.AccountID], sums[account.CustomerID])
		}
	}
}

func (c *transferChecker) checkOutcome(options *Options, transfer *history.Transfer) {
	switch transfer.Outcome {
	case history.OutcomeFailed:
		c.report.FailedCount++
	case history.OutcomeUnknown:
		c.report.UnknownCount++
	case history.OutcomeSucceeded:
	}
	if transfer.Error != "" && !options.AllowErrors {
		c.report.addViolation(ClientError, "%s: %s", transfer.Describe(), transfer.Error)
	}
	wait := time.Duration(transfer.ReplyTime - transfer.SendTime)
	if c.report.MaxWriteWait = max(c.report.MaxWriteWait, wait); options.WriteWaitLimit > 0 && wait > options.WriteWaitLimit {
		c.report.addViolation(SlowWrite, "%s waited %s; the limit is %s", transfer.Describe(), wait, options.WriteWaitLimit)
	}
}

// checkAtomicity removes the transfer from storedStates.
func (c *transferChecker) checkAtomicity(transfer *history.Transfer) {
	stored := c.storedStates[transfer.ID]
	delete(c.storedStates, transfer.ID)
	isComplete := len(stored) == 2 && len(transfer.Written) == 2 && slices.Contains(stored, transfer.Written[0]) &&
		slices.Contains(stored, transfer.Written[1])
	if isComplete && transfer.Outcome != history.OutcomeFailed || len(stored) == 0 && transfer.Outcome != history.OutcomeSucceeded {
		return
	}
	c.report.addViolation(NotAtomic, "%s wrote %+v and ended with the error %q, but the ledger has %+v",
		transfer.Describe(), transfer.Written, transfer.Error, stored)
}

// checkReads requires that a read returns each account of the customer once, in a state that
// it has had, and no older than any transfer that was acknowledged before the read began.
// Its balances add up to 0 only if it has seen all or none of each transfer.
func (c *transferChecker) checkReads(transfers []*history.Transfer) {
	slices.SortFunc(transfers, func(a, b *history.Transfer) int { return cmp.Compare(a.ReplyTime, b.ReplyTime) })
	acknowledgedVersions := map[int64]int64{}
	for _, transfer := range transfers {
		for _, state := range transfer.Written {
			acknowledgedVersions[state.AccountID] = max(acknowledgedVersions[state.AccountID], state.Version)
		}
		if transfer.Error != "" {
			continue
		}
		isReturned := map[int64]bool{}
		var balanceSum int64
		for _, state := range transfer.Read {
			balanceSum += state.Balance
			if isReturned[state.AccountID] = true; !c.isStored[state] || state.Version < acknowledgedVersions[state.AccountID] {
				c.report.addViolation(NotLinearizable, "the read after %s returned %+v, and version %d was acknowledged",
					transfer.Describe(), state, acknowledgedVersions[state.AccountID])
			}
		}
		if expectedCount := c.accountCounts[transfer.CustomerID]; len(transfer.Read) != expectedCount || len(isReturned) != expectedCount {
			c.report.addViolation(WrongResult, "the read after %s returned %+v; expected %d distinct accounts",
				transfer.Describe(), transfer.Read, expectedCount)
		} else if balanceSum != 0 {
			c.report.addViolation(NotAtomic, "the read after %s returned %+v, whose balances add up to %d",
				transfer.Describe(), transfer.Read, balanceSum)
		}
	}
}
