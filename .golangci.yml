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
        query-path:
          files: ["**/internal/router/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/source, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/target, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/controller, desc: the router runs while all controllers are down }
        source:
          files: ["**/internal/source/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/target, desc: source and target share only change and shuffle }
        target:
          files: ["**/internal/target/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/source, desc: source and target share only change and shuffle }
        etcd:
          files: ["$all", "!**/internal/etcdstore/**"]
          deny:
            - { pkg: go.etcd.io, desc: only etcdstore imports etcd }
        parser:
          files: ["$all", "!**/internal/sqlroute/**"]
          deny:
            - { pkg: github.com/pganalyze/pg_query_go, desc: only sqlroute imports the SQL parser }
        local-cluster:
          files: ["**/internal/**", "!**/internal/localcluster/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/localcluster, desc: "only cmd, test and bench import localcluster" }
        checker:
          files: ["**/test/checker/**", "**/test/history/**"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal, desc: the checker shares no code with the product }

  exclusions:
    generated: lax
    presets:
      - std-error-handling
    rules:
      - path: _test\.go
        linters: [gosec]
