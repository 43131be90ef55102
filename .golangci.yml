version: "2"
linters:
  default: standard
  enable: [depguard, errorlint, misspell, unconvert]
  exclusions:
    presets: [std-error-handling]
  settings:
    depguard:
      rules:
        schema:
          files: ["$all", "!**/internal/store/*.go", "!**/internal/store/vacuum/*.go", "!**/internal/seed/*.go", "!**/internal/replica/*.go", "!**/internal/replica/tablesync/*.go", "!**/internal/relay/server/preflight.go", "!$test"]
          deny:
            - {pkg: "slipstream/internal/schema$", desc: "only store, store/vacuum, seed and replica run the reconciler"}
        description:
          files: ["**/internal/schema/description/*.go", "!$test"]
          deny:
            - {pkg: "slipstream/internal/schema/tablestate", desc: "the direction is schema, tablestate, description, pgclient"}
            - {pkg: "slipstream/internal/schema/migration", desc: "a description needs no store"}
        leaves:
          files: ["**/internal/pgclient/*.go", "**/internal/pgwire/*.go", "!$test"]
          deny:
            - {pkg: "slipstream/internal/schema", desc: "pgclient and pgwire know no node"}
            - {pkg: "slipstream/internal/gateway", desc: "pgclient and pgwire know no node"}
            - {pkg: "slipstream/internal/router", desc: "pgclient and pgwire know no node"}
            - {pkg: "slipstream/internal/primary", desc: "pgclient and pgwire know no node"}
            - {pkg: "slipstream/internal/snapshot", desc: "pgclient and pgwire know no node"}
        primary:
          files: ["**/internal/primary/*.go", "!$test"]
          deny:
            - {pkg: "slipstream/internal/primary/", desc: "the direction is setup, slot, primary"}
        slot:
          files: ["**/internal/primary/slot/*.go", "!$test"]
          deny:
            - {pkg: "slipstream/internal/primary/setup", desc: "the direction is setup, slot, primary"}
        gateway:
          files: ["**/internal/gateway/*/*.go", "**/internal/router/**", "!$test"]
          deny:
            - {pkg: "slipstream/internal/gateway$", desc: "the gateway imports its subpackages, and shares only those and pgwire with the router"}
formatters:
  enable: [gofmt]
