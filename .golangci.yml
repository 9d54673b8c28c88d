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
