package main

import (
	"errors"
	"regexp"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// ambiguousSizePattern matches what humanize.ParseBytes misreads: it drops commas, and reads Mb (megabits) as MB.
var ambiguousSizePattern = regexp.MustCompile(`,|[A-Z]i?b`)

func parseByteCount(text string) (int64, error) {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount == 0 || byteCount > 1<<60 || ambiguousSizePattern.MatchString(text) {
		return 0, errors.New("expected a positive size in bytes without a comma, such as 20MB or 1.5GB")
	}
	return int64(byteCount), nil
}

// decimalValue is an integer flag in base 10. pflag reads 050 as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, err := strconv.Atoi(text)
	if err != nil {
		return errors.New("expected an integer without separators")
	}
	return v.Value.Set(strconv.Itoa(number))
}

// useDecimalFlags applies decimalValue to the integer flags of command and of its subcommands.
func useDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "int" {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		useDecimalFlags(subcommand)
	}
}
