package memory

import (
	"context"
	"sync/atomic"
)

// AllowanceBytes is what the reservations of one Account can have without using its Budget.
const AllowanceBytes = 256 << 10

// growthBytes is the granularity of a reservation beyond the allowance, so that a growing buffer rarely takes the Budget's mutex.
const growthBytes = 64 << 10

// Account sums the reservations of one holder. It is safe for concurrent use.
type Account struct {
	Budget *Budget
	// HasPriority is nil, or reports whether the account's owner has something else that holders of memory can wait for.
	HasPriority                 func() bool
	allowedBytes, acquiredBytes atomic.Int64
}

// GetAcquiredBytes returns what the account has from its Budget.
func (a *Account) GetAcquiredBytes() int { return int(a.acquiredBytes.Load()) }

// Reservation is the memory of one buffer. The zero value is empty. It is not safe for concurrent use.
type Reservation struct {
	account                     *Account
	allowedBytes, acquiredBytes int
}

// Reserve makes reservation cover at least byteCount bytes. Its errors are those of Budget.Acquire.
func (a *Account) Reserve(ctx context.Context, reservation *Reservation, byteCount int) error {
	missingBytes := byteCount - reservation.allowedBytes - reservation.acquiredBytes
	if missingBytes <= 0 {
		return nil
	}
	reservation.account = a
	if int(a.allowedBytes.Load())+missingBytes <= AllowanceBytes {
		a.allowedBytes.Add(int64(missingBytes))
		reservation.allowedBytes += missingBytes
		return nil
	}
	missingBytes = max(missingBytes, growthBytes)
	if err := a.Budget.acquireBytes(ctx, missingBytes, a.GetAcquiredBytes(), a.HasPriority != nil && a.HasPriority()); err != nil {
		return err
	}
	a.acquiredBytes.Add(int64(missingBytes))
	reservation.acquiredBytes += missingBytes
	return nil
}

// MoveTo adds r to destination, which is empty or of the same Account, and empties r.
func (r *Reservation) MoveTo(destination *Reservation) {
	if r.account != nil {
		*destination = Reservation{r.account, r.allowedBytes + destination.allowedBytes, r.acquiredBytes + destination.acquiredBytes}
		*r = Reservation{}
	}
}

// Release empties r.
func (r *Reservation) Release() {
	if r.account == nil {
		return
	}
	r.account.allowedBytes.Add(-int64(r.allowedBytes))
	if r.acquiredBytes > 0 {
		r.account.acquiredBytes.Add(-int64(r.acquiredBytes))
		r.account.Budget.Release(r.acquiredBytes)
	}
	*r = Reservation{}
}
