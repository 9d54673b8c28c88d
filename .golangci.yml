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
            - "!**/internal/{bench,compatibility,demo,launch,scenario,sim,testcluster}/**"
            - "!**/bench/leader/*.go"
          deny:
            - {pkg: github.com/lorvane/quorate/internal/sim, desc: only launch and the commands import simulators}
            - {pkg: github.com/lorvane/quorate/internal/scenario, desc: only launch and the commands import scenarios}
            - {pkg: github.com/lorvane/quorate/internal/bench, desc: only the commands import the benchmark}
            - {pkg: github.com/lorvane/quorate/internal/demo, desc: only the commands import the demo}
            - {pkg: github.com/lorvane/quorate/internal/httpserver/uploadtest, desc: only tests import the upload checks}
            - {pkg: github.com/lorvane/quorate/internal/testcluster, desc: only tests import the test cluster}
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
