# Read by packaging/build-deb, which sets the variables.
name: rollcall
arch: ${ARCH}
version: ${VERSION}
section: net
priority: optional
maintainer: Rollcall <rollcall@halvard.example>
description: |
  Rehearse a DNSSEC root key rollover against millions of simulated resolvers
  Rollcall tells you which resolvers would stop validating, at which step of a
  plan, and why. It runs alone or as a cluster. Installing it starts nothing.
umask: 0o022
contents:
  - {src: "${STAGE}/rollcall", dst: /usr/bin/rollcall, expand: true}
  - {src: "${STAGE}/completion.bash", dst: /usr/share/bash-completion/completions/rollcall, expand: true}
  - {src: "${STAGE}/completion.zsh", dst: /usr/share/zsh/vendor-completions/_rollcall, expand: true}
  - {src: "${STAGE}/completion.fish", dst: /usr/share/fish/vendor_completions.d/rollcall.fish, expand: true}
  - {src: "packaging/systemd/*.service", dst: /usr/lib/systemd/system/}
  - {src: packaging/systemd/sysusers.conf, dst: /usr/lib/sysusers.d/rollcall.conf}
  - {src: packaging/systemd/default, dst: /etc/default/rollcall, type: config|noreplace}
  - {dst: /etc/rollcall, type: dir}
  - {src: docs, dst: /usr/share/doc/rollcall/docs, type: tree}
  # The pages and files to which the manual links.
  - {src: "*.md", dst: /usr/share/doc/rollcall/}
  - {src: journal, dst: /usr/share/doc/rollcall/journal, type: tree}
  - {src: example_test.go, dst: /usr/share/doc/rollcall/}
  - {src: "schema/*.json", dst: /usr/share/doc/rollcall/schema/}
  - {src: internal/importer/host/grammar, dst: /usr/share/doc/rollcall/internal/importer/host/grammar, type: tree}
  - {src: internal/importer/host/harmless, dst: /usr/share/doc/rollcall/internal/importer/host/harmless, type: tree}
  - {src: internal/importer/host/together, dst: /usr/share/doc/rollcall/internal/importer/host/together, type: tree}
  - {src: internal/importer/README.md, dst: /usr/share/doc/rollcall/internal/importer/}
  - {src: internal/importer/host/README.md, dst: /usr/share/doc/rollcall/internal/importer/host/}
  - {src: internal/importer/traffic/README.md, dst: /usr/share/doc/rollcall/internal/importer/traffic/}
  - {src: internal/journal/replica/README.md, dst: /usr/share/doc/rollcall/internal/journal/replica/}
  - {src: internal/api/README.md, dst: /usr/share/doc/rollcall/internal/api/}
  - {src: internal/cluster/README.md, dst: /usr/share/doc/rollcall/internal/cluster/}
  - {src: internal/population/README.md, dst: /usr/share/doc/rollcall/internal/population/}
  - {src: internal/sim/README.md, dst: /usr/share/doc/rollcall/internal/sim/}
  - {src: internal/sim/resolver/README.md, dst: /usr/share/doc/rollcall/internal/sim/resolver/}
  - {src: internal/study/README.md, dst: /usr/share/doc/rollcall/internal/study/}
  - {src: internal/lab/README.md, dst: /usr/share/doc/rollcall/internal/lab/}
  - {src: internal/lab/storm/README.md, dst: /usr/share/doc/rollcall/internal/lab/storm/}
  - {src: test/faults/README.md, dst: /usr/share/doc/rollcall/test/faults/}
  - {src: test/scenarios/README.md, dst: /usr/share/doc/rollcall/test/scenarios/}
  - {src: test/simulation/README.md, dst: /usr/share/doc/rollcall/test/simulation/}
  - {src: ../../rollcall/examples, dst: /usr/share/doc/rollcall/examples, type: symlink}
  - {src: examples, dst: /usr/share/rollcall/examples, type: tree}
scripts:
  postinstall: packaging/postinstall
  preremove: packaging/preremove
