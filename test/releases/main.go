// Command releases compiles the earlier releases that the tests run, so that no test has to wait for them.
package main

import (
	"context"
	"log"

	"github.com/pgrekey/pgrekey/test/harness"
)

func main() {
	if err := harness.BuildReleases(context.Background()); err != nil {
		log.Fatal(err)
	}
}
