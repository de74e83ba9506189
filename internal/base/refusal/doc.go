// Package refusal defines the error that lists why an operation is not safe.
package refusal
