// Package history defines the record of what clients sent and received. The
// load generator writes it and the checker reads it.
//
// An invoice and its lines form one register. Every write increments its
// version and stores a total that no other write uses, so each observed value
// names the write that produced it.
package history

import (
	"fmt"
	"time"
)

// A list query returns at most ListLimit rows, in descending order of id, from
// the ListWindow ids that end at Operation.Key.ID.
const (
	ListLimit  = 10
	ListWindow = 64
)

// Key has the columns of an invoice that never change.
type Key struct {
	// Number is chosen by the client and is unique, so it identifies a row whose insert had no reply.
	Number int64
	// ID is issued by the database. It is 0 in the request of an insert.
	ID                              int64
	CustomerID, TenantID, AccountID int64
}

// Value is the mutable state of an invoice. A zero digest means that the
// statement did not select or write that part.
type Value struct {
	// Version is 1 after the insert.
	Version int64
	// Total is positive.
	Total                  int64
	BodyDigest, LineDigest uint32
}

// Row is a complete invoice.
type Row struct {
	Key
	Value
}

// Observation is one row of a reply.
type Observation struct {
	Number, ID int64
	Value
}

// Kind is the type of a request.
type Kind uint8

// The kinds of request. Those from KindInsert on are writes.
const (
	KindRead        Kind = iota // One invoice with its body.
	KindJoin                    // One invoice with its lines.
	KindList                    // See ListLimit.
	KindInsert                  // Sets every part.
	KindUpdate                  // Sets the total.
	KindReplace                 // Sets the total and the body.
	KindTransaction             // Sets the total and the lines, in several statements.
	KindDelete                  // Replies with the deleted value.
	KindCount
)

func (k Kind) String() string {
	return [KindCount]string{"read", "join", "list", "insert", "update", "replace", "transaction", "delete"}[k]
}

// IsWrite reports whether the request modifies a row.
func (k Kind) IsWrite() bool { return k >= KindInsert }

// Scope says which shard keys the WHERE clause of a request contains.
type Scope uint8

// The old key is customer_id, and the new key is (tenant_id, account_id).
const (
	ScopeBothKeys Scope = iota
	ScopeOldKey
	ScopeNewKey
	ScopeNoKey
	ScopeCount
)

func (s Scope) String() string {
	return [ScopeCount]string{"both keys", "old key", "new key", "no key"}[s]
}

// HasOldKey reports whether the request restricts customer_id.
func (s Scope) HasOldKey() bool { return s == ScopeBothKeys || s == ScopeOldKey }

// HasNewKey reports whether the request restricts tenant_id and account_id.
func (s Scope) HasNewKey() bool { return s == ScopeBothKeys || s == ScopeNewKey }

// Outcome is what the client knows about the effect of a request.
type Outcome uint8

// The outcomes of a request.
const (
	OutcomeSucceeded Outcome = iota
	// OutcomeFailed means that the request certainly had no effect.
	OutcomeFailed
	// OutcomeUnknown means that the write may take effect at any time after it was sent, or never.
	OutcomeUnknown
)

// Time is nanoseconds since the Unix epoch.
type Time = int64

var clockOrigin = time.Now()

// GetTime returns the current time. It is monotonic within a process, even if the wall clock is stepped.
func GetTime() Time { return clockOrigin.UnixNano() + int64(time.Since(clockOrigin)) }

// Operation is one request and its reply.
type Operation struct {
	Kind    Kind
	Scope   Scope
	Outcome Outcome
	// IntendedTime is the scheduled send time, from which latency is measured.
	IntendedTime, SendTime, ReplyTime Time
	Key                               Key
	// Written is what a write stores. Its Version is 0, because the database computes it.
	Written Value
	// Rows is the reply. It is empty if no row matched.
	Rows  []Observation
	Error string
}

// GetLatency returns the time from the intended send time to the reply.
func (o *Operation) GetLatency() time.Duration { return time.Duration(o.ReplyTime - o.IntendedTime) }

// Describe returns a one-line description for error messages.
func (o *Operation) Describe() string {
	return fmt.Sprintf("%s by %s of %+v from %s to %s", o.Kind, o.Scope, o.Key, FormatTime(o.SendTime), FormatTime(o.ReplyTime))
}

// FormatTime returns the UTC time of day, for comparison with server logs.
func FormatTime(value Time) string { return time.Unix(0, value).UTC().Format("15:04:05.000000") }

// History is a set of operations in no particular order. The histories of
// several clients are merged by concatenation.
type History []Operation
