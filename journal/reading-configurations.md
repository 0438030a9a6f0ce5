# Reading six programs' configurations

**Problem.** The importer read anchor files with a regular expression for each format. Owners send configurations, which it refused
("not a DNS record") or misread: a `named.conf` with `dnssec-validation no` became a healthy resolver. None of a set of 33 small
situations, written from the programs' manuals and from public files, gave the right answer. Six programs have five syntaxes between them.

| Option | For | Against |
|---|---|---|
| More regular expressions | Nothing new | They cannot follow includes, views or comments in strings. |
| The programs' own checkers (`named-checkconf -p`, `unbound-checkconf -o`) | Exact | They must be installed, follow includes out of the folder, and for Lua do not exist. Not built. |
| Run the Lua in a sandbox | Reads computed settings | It executes an owner's file, and `hostname()` would be ours. Not built. |
| One tree of settings, and a table for each program | A program is one list of what matters | A setting that the table lacks is passed over. **Chosen.** |

YAML and Lua have kept parsers (`go.yaml.in/yaml`, and the parser of `gopher-lua` without its interpreter). One tokenizer serves
BIND's braces, Unbound's colons, and the `name=value` of the other three. systemd has a parser in Go, but that would have been a
dependency for a syntax that dnsmasq and PowerDNS need anyway.

**What cannot be read is a doubt,** and a row with a doubt is opaque. For Lua that is any statement that is not a constant call and
mentions a word through which a verdict could change. Variables that hold constants are followed, because Knot's own manual
forwards internal domains that way, and every such host would otherwise be unknown.

**Finding an include.** A copy seldom keeps its absolute paths. Matching by base name alone would take the packaged
`/usr/share/dns/root.key` for the state in `/var/lib/unbound/root.key`, so one path must end with the whole of the other.

**Speed.** On a 32-core machine that was busy with other work, one run each. The folders are Debian's stock files, a sixth for each program.
The log has 20 days of 500,000 lines from a million sources in random order.

| Input | All cores | Two cores | Before |
|---|---|---|---|
| 100,000 hosts' folders | 3.6 s | 9.6 s | refused |
| 10 million signal lines | 6.7 s | 6.8 s | 14.5 s |

Two thirds of reading the log was waiting for the memory of the map of sources. Keying it by a 128-bit hash, without a pointer to
follow, took the reading from 5.2 to 4.0 s. Parsing in parallel would save at most the other third, and was not built.

**Wrong guesses.**

- An anchor is one line, so parsing it is cheap. A fuzz seed with `$GENERATE` in each of 20,000 anchors ran for over three minutes.
  The directive is now refused, and a host has a budget of anchors.
- A limit on a file's size bounds its cost. 4 MiB of `{` in Lua took 2.1 GB, and of `a;` for BIND 1.0 GB. Lua and words now have limits of their own.
- Unknown statements can be ignored. An empty `named.conf`, or one with a shell's prompt pasted above `options`, read as BIND's
  defaults, which validate. Both are now doubts.
