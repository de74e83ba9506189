package backfill

import (
	"slices"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// A call in flight costs about 20 kB on each side, which the Budget does not count. So small requests share a call,
// and the number of calls follows the bytes and the time of a pass, and not its tables.
const (
	// minCallBytes is the size from which a request has its own call. Merged ones are sent at twice that size.
	minCallBytes = minBatchCapacity
	// requestOverheadBytes is the memory of a request without rows.
	requestOverheadBytes = 256
	// mergeInterval bounds how long a request waits for others, during which it keeps its share of the budget.
	mergeInterval = 500 * time.Millisecond
)

// delivery is a request with the resources that it has until its call returns.
type delivery struct {
	request *shufflepb.LoadRowsRequest
	// pooledRows is nil or from pool.Get.
	pooledRows []byte
	// budgetBytes is from Budget.memory, and spillBudgetBytes from Budget.spillMemory.
	budgetBytes, spillBudgetBytes int64
}

// requestMerger collects the small requests of one destination. It is safe for concurrent use.
type requestMerger struct {
	mutex sync.Mutex
	// merged has no request if none waits. byteCount is its size, with the overhead.
	merged    delivery
	byteCount int
}

// addDelivery takes over next, and returns a delivery that must start now if isDue.
func (m *requestMerger) addDelivery(next delivery) (due delivery, isDue bool) {
	byteCount := next.request.CountRowBytes() + requestOverheadBytes
	if byteCount >= minCallBytes {
		return next, true
	}
	next.request.Rows = slices.Clone(next.request.GetRows()) // The pooled buffer has minBatchCapacity, even for one row.
	pool.Put(next.pooledRows)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if first := m.merged.request; first == nil {
		m.merged.request = next.request
	} else {
		first.MergedRequests = append(first.MergedRequests, next.request)
	}
	m.merged.budgetBytes += next.budgetBytes
	m.merged.spillBudgetBytes += next.spillBudgetBytes
	if m.byteCount += byteCount; m.byteCount < 2*minCallBytes {
		return delivery{}, false
	}
	return m.takeLocked()
}

// takeDelivery returns the waiting requests, if any exists.
func (m *requestMerger) takeDelivery() (merged delivery, exists bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.takeLocked()
}

func (m *requestMerger) takeLocked() (merged delivery, exists bool) {
	merged, m.merged, m.byteCount = m.merged, delivery{}, 0
	return merged, merged.request != nil
}

func (m *requestMerger) isEmpty() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.merged.request == nil
}

// submitDelivery takes over next, and sends it to d now or together with later ones.
func (c *Copier) submitDelivery(d *destination, next delivery) {
	if due, isDue := d.merger.addDelivery(next); isDue {
		c.startDelivery(d, due)
	}
}

// flushMergersUntil starts the waiting requests of all destinations at each mergeInterval, and once more after finished is closed.
func (c *Copier) flushMergersUntil(finished <-chan struct{}) {
	for isFinished := false; !isFinished; {
		select {
		case <-finished:
			isFinished = true
		case <-time.After(mergeInterval):
		}
		for _, d := range c.destinations {
			if merged, exists := d.merger.takeDelivery(); exists {
				c.startDelivery(d, merged)
			}
		}
	}
}
