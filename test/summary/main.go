// Command summary reads files of `go test -json` events. It prints the output of the failed and the unfinished tests, and the skipped tests by reason.
package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

const maxListedTestCount = 3

var logLinePattern = regexp.MustCompile(`(?m)^\s+\w+\.go:\d+: (.*)$`)

type testKey struct{ Package, Test string }

type summary struct {
	countsByAction map[string]int
	// skippedTests is by reason.
	skippedTests map[string][]string
}

func (s *summary) readEvents(content string) {
	outputs := map[testKey][]string{}
	for line := range strings.Lines(content) {
		var event struct {
			testKey
			Action, Output string
		}
		if json.Unmarshal([]byte(line), &event) != nil {
			fmt.Print(line)
			continue
		}
		if event.Test != "" {
			s.countsByAction[event.Action]++
		}
		switch event.Action {
		case "build-output":
			fmt.Print(event.Output)
		case "output":
			outputs[event.testKey] = append(outputs[event.testKey], event.Output)
		case "pass":
			delete(outputs, event.testKey)
		case "fail":
			fmt.Print(strings.Join(outputs[event.testKey], ""))
			delete(outputs, event.testKey)
		case "skip":
			if lines := logLinePattern.FindAllStringSubmatch(strings.Join(outputs[event.testKey], ""), -1); len(lines) > 0 {
				reason := lines[len(lines)-1][1]
				s.skippedTests[reason] = append(s.skippedTests[reason], event.Test)
			}
			delete(outputs, event.testKey)
		}
	}
	s.printUnfinishedTests(outputs)
}

// printUnfinishedTests prints the goroutines of a hang or a panic, which `go test` attributes to the test that printed last.
func (s *summary) printUnfinishedTests(outputs map[testKey][]string) {
	for _, key := range slices.SortedFunc(maps.Keys(outputs), func(left, right testKey) int {
		return cmp.Or(cmp.Compare(left.Package, right.Package), cmp.Compare(left.Test, right.Test))
	}) {
		s.countsByAction["unfinished"]++
		fmt.Printf("--- FAIL: %s (unfinished)\n%s", cmp.Or(key.Test, key.Package), strings.Join(outputs[key], ""))
	}
}

func main() {
	s := summary{countsByAction: map[string]int{}, skippedTests: map[string][]string{}}
	for _, path := range os.Args[1:] {
		content, err := os.ReadFile(path) //nolint:gosec // The caller names its own files.
		if err != nil {
			log.Fatal(err)
		}
		s.readEvents(string(content))
	}
	for _, reason := range slices.Sorted(maps.Keys(s.skippedTests)) {
		names := s.skippedTests[reason]
		if len(names) > maxListedTestCount {
			names = append(names[:maxListedTestCount], fmt.Sprintf("and %d more", len(names)-maxListedTestCount))
		}
		fmt.Printf("Skipped %s:\n    %s\n", strings.Join(names, ", "), reason)
	}
	fmt.Printf("%d passed, %d failed, %d unfinished, %d skipped\n",
		s.countsByAction["pass"], s.countsByAction["fail"], s.countsByAction["unfinished"], s.countsByAction["skip"])
}
