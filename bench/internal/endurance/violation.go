package endurance

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// repeatInterval is the minimum time between two lines about one check.
const repeatInterval = 30 * time.Second

// violationLog prints violations as they occur. It is safe for concurrent use.
type violationLog struct {
	// onViolation is called with each violation, unless it is nil.
	onViolation func(error)
	mutex       sync.Mutex
	findings    map[string]*finding
}

// finding summarizes the violations of one check.
type finding struct {
	firstMessage string
	count        int
	printTime    time.Time
}

func (l *violationLog) addViolation(check, format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.findings == nil {
		l.findings = map[string]*finding{}
	}
	if l.findings[check] == nil {
		l.findings[check] = &finding{firstMessage: message}
	}
	found := l.findings[check]
	found.count++
	if time.Since(found.printTime) >= repeatInterval {
		found.printTime = time.Now()
		reportProgress("VIOLATION %s: %s", check, message)
	}
	if l.onViolation != nil {
		l.onViolation(errors.New("--fail-fast is set"))
	}
}

func (l *violationLog) buildError() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, check := range slices.Sorted(maps.Keys(l.findings)) {
		err = errors.Join(err, fmt.Errorf("%s: %s (the first of %d)", check, l.findings[check].firstMessage, l.findings[check].count))
	}
	return err
}
