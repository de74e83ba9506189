// Package shorttest keeps the tests that start servers out of `go test -short`.
package shorttest

import "testing"

// SkipServerTest skips t under -short. Each fixture that starts PostgreSQL, etcd, pgrekey or a browser calls it first.
func SkipServerTest(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits the tests that start a server or run pgrekey; `make test-all` runs them")
	}
}
