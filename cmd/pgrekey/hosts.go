package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
)

// addHostsFlag adds --hosts, which sets shardmap.Layout.Hosts. An empty value is an error, because it would select every host.
func addHostsFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().Func("hosts", "comma-separated `NAMES` of the hosts for the new shards (default: every host)", func(text string) error {
		for name := range strings.SplitSeq(text, ",") {
			name = strings.TrimSpace(name)
			if name == "" {
				return errors.New("a host name is empty")
			}
			*hosts = append(*hosts, name)
		}
		return nil
	})
}
