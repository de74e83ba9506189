package fence

import (
	_ "embed" // Required by go:embed.
	"strings"
)

//go:embed refusal.sql
var refusalSQL string

// CodeSignal marks the INFO message that has the fields of the following error, which an exception handler can catch.
const CodeSignal = "PR070"

// DecodeRefusal returns the SQLSTATE that an error with constraintName stands for, if pgrekey.raise_refusal has raised it.
func DecodeRefusal(constraintName string) (sqlState string, isRefusal bool) {
	return strings.CutPrefix(constraintName, "pgrekey_refusal_")
}
