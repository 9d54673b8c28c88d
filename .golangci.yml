version: "2"
run:
  tests: true
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, intrange, misspell, modernize, nilerr, revive, unconvert, unparam, usestdlibvars]
  settings:
    depguard:
      rules:
        formats:
          list-mode: lax
          files:
            - "!$test"
            - "**/{checker,claim,cluster,record,verify}/*.go"
            - "**/internal/protocol/**"
          allow:
            - github.com/lorvane/quorate/checker
            - github.com/lorvane/quorate/claim
            - github.com/lorvane/quorate/cluster
            - github.com/lorvane/quorate/record
            - github.com/lorvane/quorate/verify
            - github.com/lorvane/quorate/internal/protocol/
          deny:
            - {pkg: github.com/lorvane/quorate/, desc: the offline verifier links only the formats}
            - {pkg: google.golang.org/grpc, desc: this layer opens no connection}
            - {pkg: github.com/cockroachdb/pebble, desc: this layer opens no database}
        core:
          list-mode: lax
          files:
            - "!$test"
            - "**/internal/core/**"
          allow:
            - github.com/lorvane/quorate/checker
            - github.com/lorvane/quorate/claim
            - github.com/lorvane/quorate/cluster
            - github.com/lorvane/quorate/record
            - github.com/lorvane/quorate/verify
            - github.com/lorvane/quorate/internal/protocol/
            - github.com/lorvane/quorate/internal/core/
          deny:
            - {pkg: github.com/lorvane/quorate/, desc: the core depends only on the formats}
            - {pkg: google.golang.org/grpc, desc: this layer opens no connection}
            - {pkg: github.com/cockroachdb/pebble, desc: this layer opens no database}
        ledger:
          files: ["!$test", "**/internal/core/ledger/**"]
          deny:
            - {pkg: github.com/lorvane/quorate/verify, desc: the verifier checks what the ledger produces}
        transport:
          list-mode: lax
          files:
            - "!$test"
            - "**/internal/{concurrency,config,rpc,transport}/**"
          allow:
            - github.com/lorvane/quorate/checker
            - github.com/lorvane/quorate/claim
            - github.com/lorvane/quorate/cluster
            - github.com/lorvane/quorate/record
            - github.com/lorvane/quorate/internal/concurrency/
            - github.com/lorvane/quorate/internal/core/rules
            - github.com/lorvane/quorate/internal/protocol/
            - github.com/lorvane/quorate/internal/rpc
          deny:
            - {pkg: github.com/lorvane/quorate/, desc: configuration and transport know no node}
        clients:
          list-mode: lax
          files:
            - "!$test"
            - "**/client/*.go"
            - "**/client/internal/{lossacceptance,quorumclient,statusmerge,submission}/**"
            - "**/internal/gateway/**"
          allow:
            - github.com/lorvane/quorate/checker
            - github.com/lorvane/quorate/claim
            - github.com/lorvane/quorate/cluster
            - github.com/lorvane/quorate/record
            - github.com/lorvane/quorate/client
            - github.com/lorvane/quorate/verify
            - github.com/lorvane/quorate/internal/concurrency/
            - github.com/lorvane/quorate/internal/config/
            - github.com/lorvane/quorate/internal/gateway
            - github.com/lorvane/quorate/internal/protocol/
            - github.com/lorvane/quorate/internal/rpc
            - github.com/lorvane/quorate/internal/transport
          deny:
            - {pkg: github.com/lorvane/quorate/, desc: a client contains no part of a node}
        node:
          files: ["!$test", "**/internal/{migration,node}/**"]
          deny:
            - {pkg: github.com/lorvane/quorate/client, desc: a node does not depend on its callers}
            - {pkg: github.com/lorvane/quorate/internal/cli/, desc: a node does not depend on its callers}
            - {pkg: github.com/lorvane/quorate/internal/gateway, desc: a node does not depend on its callers}
        production:
          files:
            - "!$test"
            - "!**/cmd/{quorate,leaderbench}/*.go"
            - "!**/internal/{bench,cli/demo,localcluster,sim,testutil}/**"
            - "!**/bench/leader/*.go"
          deny:
            - {pkg: github.com/lorvane/quorate/internal/sim, desc: a production node contains no simulator}
            - {pkg: github.com/lorvane/quorate/internal/bench, desc: only the commands import the benchmark}
            - {pkg: github.com/lorvane/quorate/internal/localcluster, desc: only the commands run a local cluster}
            - {pkg: github.com/lorvane/quorate/internal/testutil, desc: only tests import the test utilities}
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
