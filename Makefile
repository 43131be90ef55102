# SLIPSTREAM_PG_BIN selects the PostgreSQL installation. Without it the newest installed one is used.

# Each test starts its own servers, so the number of tests that run at once follows the CPU count.
CPU_COUNT := $(shell nproc)
PACKAGE_PARALLELISM ?= $(shell echo $$(( $(CPU_COUNT) / 8 + 1 )))
TEST_PARALLELISM ?= $(shell echo $$(( $(CPU_COUNT) / 6 + 2 )))
# The slowest packages start first.
PACKAGES ?= ./internal/schema ./test/schema ./test/... ./...
GO_TEST ?= go test
TEST_FLAGS ?= -race
# These tests assert time bounds, so nothing runs beside them.
TIMED_TESTS := Test(Timed|PromisesHold|HAProxy)
TIMED_DIRECTORIES = $(sort $(dir $(shell go list -f '{{.Dir}}/*_test.go' $(PACKAGES) | xargs -I {} sh -c 'grep -slE "^func $(TIMED_TESTS)" {}')))
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/tools/golangci-lint-$(GOLANGCI_LINT_VERSION)

# Sets SLIPSTREAM_PG_BIN for one command, and installs PostgreSQL first if there is none.
WITH_POSTGRES = SLIPSTREAM_PG_BIN=$$(scripts/find-postgres) && export SLIPSTREAM_PG_BIN &&

.PHONY: build demo test test-unit test-integration test-timed lint release clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo: build
	$(WITH_POSTGRES) bin/slipstream-lab demo $(DEMO_FLAGS)

test:
	$(MAKE) --keep-going --jobs=1 test-integration test-timed

test-unit:
	$(GO_TEST) -short $(PACKAGES)

test-integration:
	$(WITH_POSTGRES) $(GO_TEST) $(TEST_FLAGS) -count=1 -timeout=120m -p $(PACKAGE_PARALLELISM) -parallel $(TEST_PARALLELISM) -skip '^$(TIMED_TESTS)' $(PACKAGES)

test-timed:
	$(if $(TIMED_DIRECTORIES),$(WITH_POSTGRES) $(GO_TEST) $(TEST_FLAGS) -count=1 -timeout=60m -p 1 -parallel $(TEST_PARALLELISM) -run '^$(TIMED_TESTS)' $(TIMED_DIRECTORIES))

lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run --allow-parallel-runners $(PACKAGES)

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv $(@D)/golangci-lint $@

release:
	deploy/build-release

clean:
	rm -rf bin dist
