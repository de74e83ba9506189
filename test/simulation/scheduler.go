package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing/synctest"
	"time"
)

// errTaskKilled unwinds the stack of a killed task.
var errTaskKilled = errors.New("the task was killed")

// scheduler runs the simulated parts as tasks, one at a time, and the product's code as goroutines of a synctest bubble.
//
// A run depends only on the seed, because:
//   - Only tasks read or change simulated state, or draw random numbers.
//   - A goroutine reaches that state only by callTask.
//   - An event runs only when all goroutines are blocked, and their calls start in the order of their keys.
type scheduler struct {
	random *rand.Rand
	// events is sorted by descending time. Of equal times, the first queued is last.
	events []event
	tasks  map[*task]struct{}
	// currentTask is nil between tasks.
	currentTask *task

	mutex        sync.Mutex
	pendingCalls []pendingCall
	callQueued   chan struct{}
}

// event resumes task, unless another event has ended its wait number waitCount.
type event struct {
	time      time.Time
	task      *task
	waitCount int
}

type pendingCall struct {
	key string
	run func()
}

// task is a coroutine. It ends at its next event after ctx has ended.
type task struct {
	ctx       context.Context
	resume    func() (struct{}, bool)
	suspend   func(struct{}) bool
	stop      func()
	waitCount int
}

// condition is a condition variable for tasks. The zero value is ready.
type condition struct{ waiters []event }

func newScheduler(seed uint64) *scheduler {
	return &scheduler{
		random: rand.New(rand.NewPCG(seed, 0)), tasks: map[*task]struct{}{}, callQueued: make(chan struct{}, 1),
	}
}

// drawDuration returns a uniform duration from minimum to maximum milliseconds.
func (s *scheduler) drawDuration(minimum, maximum float64) time.Duration {
	return time.Duration((minimum + s.random.Float64()*(maximum-minimum)) * float64(time.Millisecond))
}

func (s *scheduler) queueEvent(delay time.Duration, resumed *task, waitCount int) {
	queued := event{time: time.Now().Add(delay), task: resumed, waitCount: waitCount}
	index, _ := slices.BinarySearchFunc(s.events, queued, func(a, b event) int { return b.time.Compare(a.time) })
	s.events = slices.Insert(s.events, index, queued)
}

// startTask runs body as a task. Only a task may cancel ctx.
func (s *scheduler) startTask(ctx context.Context, body func()) {
	started := &task{ctx: ctx}
	started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != any(errTaskKilled) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // iter.Pull drops the stack.
			}
		}()
		started.suspend = yield
		body()
	})
	s.tasks[started] = struct{}{}
	s.queueEvent(0, started, 0)
}

// waitForSignal suspends the current task until one of conditions is signaled, or for timeout if that is positive.
func (s *scheduler) waitForSignal(timeout time.Duration, conditions ...*condition) {
	current := s.currentTask
	if timeout > 0 {
		s.queueEvent(timeout, current, current.waitCount)
	}
	for _, awaited := range conditions {
		awaited.waiters = append(awaited.waiters, event{task: current, waitCount: current.waitCount})
	}
	if !current.suspend(struct{}{}) {
		panic(errTaskKilled)
	}
}

// sleepBetween suspends the current task for drawDuration(minimum, maximum).
func (s *scheduler) sleepBetween(minimum, maximum float64) {
	s.waitForSignal(max(s.drawDuration(minimum, maximum), 1))
}

// waitUntil suspends the current task until isDone, which may become true only with a signal of one of conditions.
func (s *scheduler) waitUntil(isDone func() bool, conditions ...*condition) {
	for !isDone() {
		s.waitForSignal(0, conditions...)
	}
}

func (s *scheduler) signalWaiters(signaled *condition) {
	for _, waiter := range signaled.waiters {
		if waiter.waitCount == waiter.task.waitCount {
			s.queueEvent(0, waiter.task, waiter.waitCount)
		}
	}
	signaled.waiters = signaled.waiters[:0]
}

// runEvents returns when ctx has ended, after it has killed all tasks.
func (s *scheduler) runEvents(ctx context.Context) {
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		synctest.Wait()
		s.startPendingCalls(ctx)
		next := s.events[len(s.events)-1]
		isObsolete := next.waitCount != next.task.waitCount
		if delay := time.Until(next.time); delay > 0 && !isObsolete {
			timer.Reset(delay)
			select {
			case <-timer.C:
			case <-s.callQueued:
			}
			continue
		}
		s.events = s.events[:len(s.events)-1]
		if !isObsolete {
			s.resumeTask(next.task)
		}
	}
	for remaining := range s.tasks {
		remaining.stop()
	}
}

func (s *scheduler) resumeTask(resumed *task) {
	resumed.waitCount++
	s.currentTask = resumed
	if resumed.ctx.Err() != nil {
		resumed.stop()
	}
	if _, isSuspended := resumed.resume(); !isSuspended {
		delete(s.tasks, resumed)
	}
	s.currentTask = nil
}

func (s *scheduler) startPendingCalls(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slices.SortStableFunc(s.pendingCalls, func(a, b pendingCall) int { return cmp.Compare(a.key, b.key) })
	for _, call := range s.pendingCalls {
		s.startTask(ctx, call.run)
	}
	s.pendingCalls = s.pendingCalls[:0]
}

// callTask lets a goroutine run body as a task. Like a request that has been sent, body continues if ctx ends.
// Goroutines that can call at the same simulated time must use different keys.
func callTask[Result any](ctx context.Context, s *scheduler, key string, body func() (Result, error)) (zero Result, _ error) {
	var result Result
	var err error
	done := make(chan struct{})
	s.mutex.Lock()
	s.pendingCalls = append(s.pendingCalls, pendingCall{key: key, run: func() {
		if ctx.Err() == nil {
			result, err = body()
			close(done)
		}
	}})
	s.mutex.Unlock()
	select {
	case s.callQueued <- struct{}{}:
	default:
	}
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
