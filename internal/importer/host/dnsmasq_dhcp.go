package host

import (
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A mistake in a DHCP setting keeps dnsmasq from starting, and so takes its DNS down too. This file has the checks
// that go by a value's meaning, which no pattern of the grammar can.

var (
	quotedText = regexp.MustCompile(`"(\\.|[^"\\\n])*"`)
	optionName = regexp.MustCompile(`^(\d+|option6?:.*)$`)
	// dnsmasq takes such data for addresses, unless the option has text.
	dottedNumbers = regexp.MustCompile(`^[\d,]*[./ ][\d,./ ]*$`)
)

// makesSense reports whether dnsmasq can use a setting that has the right form.
func makesSense(s setting) bool {
	text := quotedText.ReplaceAllString(strings.TrimPrefix(s.spelled(), "="), "text")
	parts := strings.Split(text, ",")
	for i := range parts {
		parts[i] = strings.TrimSpace(parts[i])
	}
	switch {
	case strings.Contains(text, `"`):
		return false
	case s.name == "dhcp-host":
		return !slices.ContainsFunc(parts, hasHostBits)
	case s.name == "dhcp-range":
		return isOneNetwork(parts) && suitsItsMode(parts)
	case dnsmasqGrammar().has(s.name, "option"):
		i := slices.IndexFunc(parts, optionName.MatchString)
		return i < 0 || suitsOption(strings.ToLower(strings.TrimPrefix(parts[i], "option:")), parts[:i], parts[i+1:])
	}
	return true
}

// hasHostBits reports whether some text is an IPv6 prefix in brackets that does not begin at its first address.
func hasHostBits(text string) bool {
	prefix, err := netip.ParsePrefix(strings.Trim(text, "[]"))
	return err == nil && prefix.Addr().Is6() && prefix != prefix.Masked()
}

// suitsOption reports whether some data is right for a DHCP option, given the tags before that.
func suitsOption(option string, tags, data []string) bool {
	isVendors := slices.ContainsFunc(tags, func(tag string) bool {
		return strings.HasPrefix(tag, "vendor:") || strings.Contains(tag, "encap:")
	})
	is6, all := strings.HasPrefix(option, "option6:"), strings.Join(data, ",")
	takes := func(kind string) bool { return !isVendors && dnsmasqGrammar().has(option, kind) }
	wantsAddresses := takes("addresses") || !is6 && !takes("text") && dottedNumbers.MatchString(all)
	return all == "" || !wantsAddresses || !slices.ContainsFunc(data, func(item string) bool {
		item, _, _ = strings.Cut(item, "/")
		if is6 {
			item = strings.TrimSuffix(strings.TrimPrefix(item, "["), "]")
		}
		address, err := netip.ParseAddr(item)
		return err != nil || address.Is6() != is6
	})
}

// suitsItsMode reports whether a dhcp-range has an end or a mode, and a prefix that the mode can use.
func suitsItsMode(parts []string) bool {
	const subnetBits = 64
	var start netip.Addr
	for ; len(parts) > 0 && !start.IsValid(); parts = parts[1:] {
		start, _ = netip.ParseAddr(parts[0]) // Tags come first.
	}
	if len(parts) == 0 {
		return false
	}
	if start.Is4() {
		return parts[0] == "static" || parts[0] == "proxy" || net.ParseIP(parts[0]) != nil
	}
	bits, longest := subnetBits, start.BitLen()
	for i, part := range parts {
		switch length, err := strconv.Atoi(part); {
		case strings.HasPrefix(part, "constructor:"):
			longest = subnetBits
			if !netip.PrefixFrom(netip.IPv6Unspecified(), subnetBits).Contains(start) {
				return false
			}
		case part == "slaac" || strings.HasPrefix(part, "ra-"):
			longest = subnetBits
		case err == nil && (i+1 < len(parts) || length <= start.BitLen()): // A larger one at the end is a lease.
			bits = length
		}
	}
	return subnetBits <= bits && bits <= longest
}

// isOneNetwork reports whether a dhcp-range begins and ends in the same.
func isOneNetwork(parts []string) bool {
	var ends []netip.Addr
	bits := 64
	for _, part := range parts {
		if address, err := netip.ParseAddr(part); err == nil {
			ends = append(ends, address)
		} else if length, err := strconv.Atoi(part); err == nil && length <= 128 {
			bits = length
		}
	}
	switch {
	case len(ends) > 2 && ends[0].Is4():
		bits, _ = net.IPMask(ends[2].AsSlice()).Size()
	case len(ends) < 2 || ends[0].Is4():
		return len(ends) > 0
	}
	return netip.PrefixFrom(ends[0], bits).Contains(ends[1])
}
