package checker_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
)

func TestCheckTransfers(t *testing.T) {
	t.Parallel()
	debited, credited :=
		history.AccountState{AccountID: 1, Version: 1, Balance: -5}, history.AccountState{AccountID: 2, Version: 1, Balance: 5}
	uncredited := history.AccountState{AccountID: 2}
	for name, test := range map[string]struct {
		change   func(*history.Transfer, *checker.Ledger)
		expected []checker.ViolationKind
	}{
		"correct":           {func(*history.Transfer, *checker.Ledger) {}, nil},
		"unknown but whole": {func(transfer *history.Transfer, _ *checker.Ledger) { transfer.Outcome = history.OutcomeUnknown }, nil},
		"failed but stored": {func(transfer *history.Transfer, _ *checker.Ledger) { transfer.Outcome = history.OutcomeFailed },
			[]checker.ViolationKind{checker.NotAtomic}},
		"half stored": {func(transfer *history.Transfer, ledger *checker.Ledger) {
			transfer.Outcome, ledger.Entries, ledger.Accounts[1] = history.OutcomeUnknown, ledger.Entries[:1], uncredited
		}, []checker.ViolationKind{checker.MoneyNotConserved, checker.NotAtomic}},
		"stale read": {func(transfer *history.Transfer, _ *checker.Ledger) { transfer.Read[1] = uncredited },
			[]checker.ViolationKind{checker.NotAtomic, checker.NotLinearizable}},
		"account twice": {func(transfer *history.Transfer, _ *checker.Ledger) { transfer.Read[1] = debited },
			[]checker.ViolationKind{checker.WrongResult}},
		"left prepared": {func(_ *history.Transfer, ledger *checker.Ledger) { ledger.PreparedNames = []string{"a"} },
			[]checker.ViolationKind{checker.PreparedTransaction}},
	} {
		transfer := history.Transfer{
			ID: 7, Amount: 5, Written: []history.AccountState{debited, credited}, Read: []history.AccountState{debited, credited},
		}
		ledger := &checker.Ledger{
			Accounts: []history.AccountState{debited, credited},
			Entries:  []checker.Entry{{AccountState: debited, TransferID: 7, Amount: -5}, {AccountState: credited, TransferID: 7, Amount: 5}},
		}
		test.change(&transfer, ledger)
		require.Equal(t, test.expected, checker.CheckTransfers(checker.Options{Transfers: []history.Transfer{transfer}},
			ledger).ListViolationKinds(), name)
	}
}
