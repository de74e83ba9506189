version: "2"

run:
  timeout: 10m

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - gocritic
    - gosec
    - intrange
    - misspell
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign

  settings:
    gosec:
      excludes:
        - G104 # Duplicates errcheck.
        - G204 # Running PostgreSQL's programs with computed arguments is the product's job.
        - G304 # File paths come from the operator.
        - G404 # math/rand is used for jitter and test data only.
    nolintlint:
      require-explanation: true
      require-specific: true
      # Whether G115 proves a conversion safe differs between gosec versions.
      allow-unused: true
    depguard:
      rules:
        # A package gets its rule from its directory. In lax mode the longer match wins, so each list
        # allows all libraries, and of this module only what it names.
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        model:
          files: ["**/internal/model/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        pg:
          files: ["**/internal/pg/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/pg/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        sql:
          files: ["**/internal/sql/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/copyformat
            - github.com/pgrekey/pgrekey/internal/sql/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        cluster:
          files: ["**/internal/cluster/**", "!$test", "!**/etcdstoretest/**"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/cluster/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        shard:
          files: ["**/internal/shard/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/shard/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        schema:
          files: ["**/internal/schema/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/shard/
            - github.com/pgrekey/pgrekey/internal/sql/
            - github.com/pgrekey/pgrekey/internal/schema/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        datapath:
          files: ["**/internal/datapath/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/shard/
            - github.com/pgrekey/pgrekey/internal/datapath/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        querypath:
          files: ["**/internal/querypath/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/shard/
            - github.com/pgrekey/pgrekey/internal/sql/
            - github.com/pgrekey/pgrekey/internal/schema/migration
            - github.com/pgrekey/pgrekey/internal/querypath/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        host:
          files: ["**/internal/host/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/shard/
            - github.com/pgrekey/pgrekey/internal/datapath/
            - github.com/pgrekey/pgrekey/internal/host/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        control:
          files: ["**/internal/control/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/shard/
            - github.com/pgrekey/pgrekey/internal/sql/
            - github.com/pgrekey/pgrekey/internal/schema/
            - github.com/pgrekey/pgrekey/internal/datapath/
            - github.com/pgrekey/pgrekey/internal/control/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        cli:
          files: ["**/internal/cli/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/shard/
            - github.com/pgrekey/pgrekey/internal/host/
            - github.com/pgrekey/pgrekey/internal/control/
            - github.com/pgrekey/pgrekey/internal/cli/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        demo:
          files: ["**/internal/demo/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/base/
            - github.com/pgrekey/pgrekey/internal/model/
            - github.com/pgrekey/pgrekey/internal/pg/
            - github.com/pgrekey/pgrekey/internal/cluster/
            - github.com/pgrekey/pgrekey/internal/demo/
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: see Packages in docs/architecture.md }]
        checker:
          files: ["**/internal/demo/{checker,history}/**"]
          list-mode: lax
          allow:
            - github.com/pgrekey/pgrekey/internal/demo/checker
            - github.com/pgrekey/pgrekey/internal/demo/history
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: the checker shares no code with the product }]
        audit:
          files: ["**/test/audit/**", "!$test"]
          deny: [{ pkg: github.com/pgrekey/pgrekey/, desc: the audit's client and checker share no code with the project }]
        audit-tests:
          files: ["**/test/audit/**"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/demo/checker, desc: the audit has its own client and checker }
            - { pkg: github.com/pgrekey/pgrekey/internal/demo/history, desc: the audit has its own client and checker }
            - { pkg: github.com/pgrekey/pgrekey/internal/demo/workload, desc: the audit has its own client and checker }
        reader:
          files: ["**/internal/datapath/{reader,backfill,bulkread}/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/datapath/applier, desc: the sending and the receiving side meet only in shuffle }
        applier:
          files: ["**/internal/datapath/applier/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/datapath/reader, desc: the sending and the receiving side meet only in shuffle }
            - { pkg: github.com/pgrekey/pgrekey/internal/datapath/backfill, desc: the sending and the receiving side meet only in shuffle }
        router-credentials:
          files: ["**/internal/querypath/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/shard/shardconn, desc: a router may lack the administrator; use adminquery }
        etcd:
          files: ["$all", "!**/internal/cluster/etcdstore/**"]
          deny:
            - { pkg: go.etcd.io, desc: only etcdstore imports etcd }
        parser:
          files: ["$all", "!**/internal/sql/{sqlroute,storedcode,syntax}/**"]
          deny:
            - { pkg: github.com/pganalyze/pg_query_go, desc: "only sqlroute, storedcode and syntax import the SQL parser" }
        metrics:
          files: ["$all", "!**/internal/base/monitoring/**", "!$test"]
          deny:
            - { pkg: github.com/prometheus/client_golang, desc: only monitoring imports the Prometheus client }
        command-line:
          files: ["**/internal/**", "!**/bench/**", "!$test"]
          deny:
            - { pkg: github.com/spf13, desc: only cmd and bench parse command lines }

  exclusions:
    generated: lax
    presets:
      - std-error-handling
    rules:
      - path: _test\.go
        linters: [gosec]
