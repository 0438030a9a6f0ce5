version: "2"

run:
  # Several checkouts may be linted on one machine at once.
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - dupl
    - durationcheck
    - errname
    - errorlint
    - gocheckcompilerdirectives
    - gocognit
    - gocritic
    - godox
    - gosec
    - intrange
    - lll
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - nosprintfhostport
    - revive
    - sloglint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    errcheck:
      # Writes to a terminal or a buffer, whose failure shows elsewhere.
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    gocognit:
      min-complexity: 30
    gosec:
      excludes:
        - G104 # Unchecked errors: errcheck reports them.
        - G115 # Integer conversions: inputs are bounded when they are read.
        - G204 # Starting programs is the job of `up` and `lab`.
        - G304 # The user names the files to read.
        - G404 # Seeded generators are the point of a simulation.
        - G702 # As G204.
        - G703 # As G304.
    lll:
      line-length: 120
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # A deferred Close is for reading or for cleaning up. Where a Close
      # finishes a write, its error is checked.
      - linters: [errcheck]
        source: 'defer .*\.Close\(\)'
      - linters: [errcheck]
        path: _test\.go
        text: '\.Close`'
      # Tests quote input files and expected output in raw strings, which cannot be broken.
      - linters: [lll]
        path: _test\.go
      # Files that tests write hold no secrets.
      - linters: [gosec]
        path: _test\.go
        text: G30[126]

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [halvard.example/rollcall]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
