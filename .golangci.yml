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
        # Everything outside the data path and the orchestration, so that the rule also holds for the router's indirect imports.
        query-path:
          files:
            - "**/internal/**"
            - "!**/bench/**"
            - "!**/internal/{source,target,shuffle,verify,conflict,mover}/**"
            - "!**/internal/{workflow,api,controller,agent,bootstrap,localcluster,console,movestatus}/**"
            - "!$test"
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/source, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/target, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/shuffle, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/verify, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/conflict, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/mover, desc: the router is independent of the data path }
            - { pkg: github.com/pgrekey/pgrekey/internal/workflow, desc: the router runs while all controllers are down }
            - { pkg: github.com/pgrekey/pgrekey/internal/api, desc: the router runs while all controllers are down }
            - { pkg: github.com/pgrekey/pgrekey/internal/controller, desc: the router runs while all controllers are down }
            - { pkg: github.com/pgrekey/pgrekey/internal/agent, desc: the router runs while all controllers are down }
            - { pkg: github.com/pgrekey/pgrekey/internal/bootstrap, desc: the router runs while all controllers are down }
        data-path:
          files: ["**/internal/{source,target,shuffle,change,verify,conflict,mover}/**", "!$test"]
          deny:
            - { pkg: github.com/pgrekey/pgrekey/internal/router, desc: the data path is independent of the query path }
            - { pkg: github.com/pgrekey/pgrekey/internal/sqlroute, desc: the data path is independent of the query path }
            - { pkg: github.com/pgrekey/pgrekey/internal/pool, desc: the data path is independent of the query path }
            - { pkg: github.com/pgrekey/pgrekey/internal/workflow, desc: no row passes through a controller }
            - { pkg: github.com/pgrekey/pgrekey/internal/controller, desc: no row passes through a controller }
        decisions:
          files: ["**/internal/{keyspace,shardmap,cutover,failover,placement,throttle,wal,change,sqlroute,copyformat,oidmap,scram}/**", "!$test"]
          deny:
            - { pkg: os, desc: this package does no I/O }
            - { pkg: net/http, desc: this package does no I/O }
            - { pkg: google.golang.org/grpc, desc: this package does no I/O }
            - { pkg: github.com/jackc/pgx/v5/pgconn, desc: this package does no I/O }
            - { pkg: github.com/pgrekey/pgrekey/internal/etcdstore, desc: this package does no I/O }
            - { pkg: github.com/pgrekey/pgrekey/internal/rpc, desc: this package does no I/O }
            - { pkg: github.com/pgrekey/pgrekey/internal/pool, desc: this package does no I/O }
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
        metrics:
          files: ["$all", "!**/internal/monitoring/**", "!$test"]
          deny:
            - { pkg: github.com/prometheus/client_golang, desc: only monitoring imports the Prometheus client }
        callers:
          files: ["**/internal/**", "!**/bench/**", "!$test"]
          deny:
            - { pkg: github.com/spf13, desc: only cmd and bench parse command lines }
            - { pkg: github.com/pgrekey/pgrekey/test, desc: the product does not depend on its tests }
            - { pkg: github.com/pgrekey/pgrekey/bench, desc: the product does not depend on its benchmarks }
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
