// Package recovery confines a panic to one task, so that a defect that one client triggers does not end the sessions of all others.
package recovery

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// Call returns the result of task, or an error with the cause and the stack of its panic.
func Call(task func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a task panicked: %v\n%s", cause, debug.Stack())
		}
	}()
	return task()
}

// Run calls task, and logs its panic under taskName.
func Run(logger *slog.Logger, taskName string, task func()) (hasPanicked bool) {
	err := Call(func() error { task(); return nil })
	if err != nil {
		logger.Error(taskName+" panicked", "error", err)
	}
	return err != nil
}
