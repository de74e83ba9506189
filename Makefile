# Packages and tests that start PostgreSQL use several cores each.
CORE_COUNT := $(shell nproc)
PACKAGE_PARALLELISM ?= $(shell echo $$(( ($(CORE_COUNT) + 3) / 4 )))
TEST_PARALLELISM ?= $(shell echo $$(( ($(CORE_COUNT) + 3) / 2 )))
TEST_FLAGS ?=
FUZZ_DURATION ?= 10m
AUDIT_DURATION ?= 10m
AUDIT_SEED ?= $(shell date +%s)
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
SHELL_SCRIPTS := .ci/run model/check $(wildcard scripts/*)

.PHONY: build test test-short test-race test-ad-analytics test-packages fuzz faults audit demo lint model generate postgres release reference

build:
	go build -o bin/pgrekey ./cmd/pgrekey

release:
	scripts/release $(VERSION)

# Rewrites docs/reference.md from the commands' help.
reference:
	go test ./cmd/pgrekey -run TestReference_HasEveryCommandAndFlag -update

postgres:
	@scripts/install-postgres

test-packages: postgres
	@scripts/install-test-packages

# Every test that needs no server.
test-short:
	go test -short -race $(TEST_FLAGS) ./...

# The router's tests and one move. The routers, the movers and the workflow run in the test process, where the race detector sees them.
test-race: export TMPDIR := $(shell scripts/find-test-directory)
test-race: postgres
	scripts/run-with-priority go test -race -parallel $(TEST_PARALLELISM) -timeout 15m ./internal/querypath/...
	scripts/run-with-priority go test -race -timeout 15m -run '^TestWorkflow_SurvivesRestartsOfEveryAgent$$' ./internal/control/workflow

# SCHEMA is the path of db/structure.sql from citusdata/citus-example-ad-analytics, which this repository does not contain.
test-ad-analytics: postgres
	PGREKEY_TEST_AD_ANALYTICS_SCHEMA='$(abspath $(or $(SCHEMA),$(error set SCHEMA to the path of db/structure.sql)))' \
		go test -count 1 -v -run TestSchemas_AdAnalytics ./test/e2e

# The end-to-end and fault tests run last and alone, because they check the 2 s bound on a write's wait.
test: export TMPDIR := $(shell scripts/find-test-directory)
test: test-packages
	scripts/run-with-priority go test -p $(PACKAGE_PARALLELISM) -parallel $(TEST_PARALLELISM) -timeout 30m $(TEST_FLAGS) $$(go list ./... | grep -v -e /test/e2e -e /test/faults -e /test/audit -e /test/reproductions)
	scripts/run-with-priority go test -count 1 -timeout 90m $(TEST_FLAGS) ./test/e2e
	go test -count 1 -timeout 60m $(TEST_FLAGS) ./test/faults
	go test -count 1 -timeout 30m $(TEST_FLAGS) ./test/audit
	go test -count 1 -timeout 90m $(TEST_FLAGS) ./test/reproductions

fuzz: export TMPDIR := $(shell scripts/find-test-directory)
fuzz: postgres
	scripts/fuzz $(FUZZ_DURATION) $(CORE_COUNT)

# The long set of fault tests.
faults: test-packages
	go run ./bench faults
	PGREKEY_TEST_FULL_SIZE=1 go test -count 1 -timeout 60m -v -run 'LargeTransactions|LaggingSource|PausedApplier|TestCommit_' ./test/faults ./internal/control/workflow
	PGREKEY_TEST_FULL_SIZE=1 go test -count 1 -timeout 60m -v -run TestMigration_ ./test/faults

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
