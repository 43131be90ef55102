# SLIPSTREAM_PG_BIN selects the PostgreSQL installation. Without it the newest installed one is used.

# Each test starts its own servers, so the number of tests that run at once follows the CPU count.
CPU_COUNT := $(shell nproc)
PACKAGE_PARALLELISM ?= $(shell echo $$(( $(CPU_COUNT) / 8 + 1 )))
TEST_PARALLELISM ?= $(shell echo $$(( $(CPU_COUNT) / 6 + 2 )))
PACKAGES ?= ./...
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/tools/golangci-lint-$(GOLANGCI_LINT_VERSION)

# Sets SLIPSTREAM_PG_BIN for one command, and installs PostgreSQL first if there is none.
WITH_POSTGRES = SLIPSTREAM_PG_BIN=$$(scripts/find-postgres) && export SLIPSTREAM_PG_BIN &&

.PHONY: build demo test lint release clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

demo: build
	$(WITH_POSTGRES) bin/slipstream-lab demo $(DEMO_FLAGS)

test:
	$(WITH_POSTGRES) go test -race -count=1 -timeout=60m -p $(PACKAGE_PARALLELISM) -parallel $(TEST_PARALLELISM) $(PACKAGES)

lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run --allow-parallel-runners $(PACKAGES)

$(GOLANGCI_LINT):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	mv $(@D)/golangci-lint $@

release:
	deploy/build-release

clean:
	rm -rf bin dist
