package history

import "fmt"

// AccountState is one version of an account. Every transfer that touches the account increments Version.
type AccountState struct {
	CustomerID, TenantID, AccountID int64
	Version, Balance                int64
}

// Transfer is one transaction that moves Amount between two accounts of one customer, and the read that follows it.
type Transfer struct {
	// ID is unique among all clients.
	ID, CustomerID, Amount int64
	Outcome                Outcome
	SendTime, ReplyTime    Time
	// Written has the states that the two updates returned, as far as they ran.
	Written []AccountState
	// Read has all accounts of the customer, read from ReplyTime on, or is nil if that read failed.
	Read  []AccountState
	Error string
}

// Describe returns a one-line description for error messages.
func (t *Transfer) Describe() string {
	return fmt.Sprintf("transfer %d of customer %d from %s to %s", t.ID, t.CustomerID, FormatTime(t.SendTime), FormatTime(t.ReplyTime))
}
