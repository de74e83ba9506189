package router

import (
	"errors"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// staleMapTimeout is how long all of a router's writes to reference tables together wait for a newer map with the leader's lock.
	staleMapTimeout = time.Second
	// staleMapRetention is the time without a refusal after which the next one starts a new wait.
	staleMapRetention = 10 * time.Second
)

// staleMapTimer keeps a router without the newest map from delaying the other routers' writes to reference tables.
type staleMapTimer struct {
	mutex                             sync.Mutex
	epoch                             int64
	firstRefusalTime, lastRefusalTime time.Time
}

// limitRetries returns err, which is no longer transient once fences have refused epoch for staleMapTimeout.
func (s *staleMapTimer) limitRetries(epoch int64, err error) error {
	if getTransientCode(err) != fence.CodeNotOwner {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.epoch != epoch || time.Since(s.lastRefusalTime) > staleMapRetention {
		s.epoch, s.firstRefusalTime = epoch, time.Now()
	}
	s.lastRefusalTime = time.Now()
	if time.Since(s.firstRefusalTime) > staleMapTimeout {
		return refuseRetry(err)
	}
	return err
}

// getTransientCode returns the SQLSTATE of the cause of a transientError, or "".
func getTransientCode(err error) string {
	if transient, isFound := errors.AsType[*transientError](err); isFound {
		return pgwire.GetCode(transient.cause)
	}
	return ""
}
