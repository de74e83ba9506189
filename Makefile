CORE_COUNT := $(shell nproc)
export TEST_FLAGS ?=
FUZZ_DURATION ?= 10m
AUDIT_DURATION ?= 10m
AUDIT_SEED ?= $(shell date +%s)
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
SHELL_SCRIPTS := .ci/run model/check $(wildcard scripts/*)

.PHONY: build test test-all test-short test-ad-analytics test-packages fuzz faults audit demo lint model generate postgres release reference

build:
	go build -o bin/pgrekey ./cmd/pgrekey

release:
	scripts/release $(VERSION)

# Rewrites docs/reference.md from the commands' help, and the journal's index.
reference:
	go test ./cmd/pgrekey -run TestReference_HasEveryCommandAndFlag -update
	go test ./test/architecture -run TestJournal_IndexListsEveryEntry -update

postgres:
	@scripts/install-postgres

test-packages: postgres
	@scripts/install-test-packages

# Every test that needs no server.
test-short:
	go test -short -race $(TEST_FLAGS) ./...

# SCHEMA is the path of db/structure.sql from citusdata/citus-example-ad-analytics, which this repository does not contain.
test-ad-analytics: postgres
	PGREKEY_TEST_AD_ANALYTICS_SCHEMA='$(abspath $(or $(SCHEMA),$(error set SCHEMA to the path of db/structure.sql)))' \
		go test -count 1 -v -run TestSchemas_AdAnalytics ./test/e2e

bin/gotestsum:
	GOBIN=$(CURDIR)/bin go install gotest.tools/gotestsum@v1.13.0

# The tests that need no server, and one move under load.
test: postgres bin/gotestsum
	scripts/run-tests quick

test-all: test-packages bin/gotestsum
	scripts/run-tests all

fuzz: export TMPDIR := $(shell scripts/find-test-directory)
fuzz: postgres
	scripts/fuzz $(FUZZ_DURATION) $(CORE_COUNT)

# The long set of fault tests.
faults: test-packages
	go run ./bench faults
	go run ./bench faults --partial --moves 24
	PGREKEY_TEST_FULL_SIZE=1 go test -count 1 -timeout 60m -v -run 'LargeTransactions|LaggingSource|PausedApplier|TestCommit_' ./test/faults ./internal/control/workflow
	PGREKEY_TEST_FULL_SIZE=1 go test -count 1 -timeout 60m -v -run TestMigration_ ./test/faults
	PGREKEY_TEST_FULL_SIZE=1 go test -count 1 -v -run TestCutover_GuardStops ./test/e2e

audit: test-packages
	go test -count 1 -timeout 0 -v ./test/audit -seed $(AUDIT_SEED) -duration $(AUDIT_DURATION) $(AUDIT_FLAGS)

demo: build postgres
	bin/pgrekey demo

lint:
	golangci-lint run ./...
	go vet ./...
	shellcheck $(SHELL_SCRIPTS)

model:
	model/check

# Needs protoc, protoc-gen-go and protoc-gen-go-grpc.
generate:
	go generate ./...
