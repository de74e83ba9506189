//go:build !failpoints

// Package failpoint names the steps at which a fault test can stop a process.
// Without the build tag failpoints, Reach does nothing.
package failpoint

// Reach marks the step called name.
func Reach(string) {}
