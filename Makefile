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

.PHONY: build test fuzz faults audit demo lint model generate postgres release reference

build:
	go build -o bin/pgrekey ./cmd/pgrekey

release:
	scripts/release $(VERSION)

# Rewrites docs/reference.md from the commands' help.
reference:
	go test ./cmd/pgrekey -run TestReference_HasEveryCommandAndFlag -update

postgres:
	@scripts/install-postgres

# The end-to-end and fault tests run last and alone, because they check the 2 s bound on a write's wait.
test: export TMPDIR := $(shell scripts/find-test-directory)
test: postgres
	scripts/run-with-priority go test -p $(PACKAGE_PARALLELISM) -parallel $(TEST_PARALLELISM) -timeout 30m $(TEST_FLAGS) $$(go list ./... | grep -v -e /test/e2e -e /test/faults -e /test/audit)
	scripts/run-with-priority go test -count 1 -timeout 90m $(TEST_FLAGS) ./test/e2e
	go test -count 1 -timeout 60m $(TEST_FLAGS) ./test/faults
	go test -count 1 -timeout 30m $(TEST_FLAGS) ./test/audit

fuzz: export TMPDIR := $(shell scripts/find-test-directory)
fuzz: postgres
	scripts/fuzz $(FUZZ_DURATION) $(CORE_COUNT)

# The long set of fault tests.
faults: postgres
	go run ./bench/faults
	PGREKEY_TEST_FULL_SIZE=1 go test -count 1 -timeout 60m -v -run 'LargeTransactions|LaggingSource|PausedApplier|TestCommit_' ./test/faults ./internal/workflow

audit: postgres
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
