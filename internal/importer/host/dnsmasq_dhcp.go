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
	case s.name == "dhcp-range":
		return isOneNetwork(parts)
	case dnsmasqGrammar().has(s.name, "option"):
		i := slices.IndexFunc(parts, optionName.MatchString)
		return i < 0 || suitsOption(strings.ToLower(strings.TrimPrefix(parts[i], "option:")), parts[:i], parts[i+1:])
	}
	return true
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
