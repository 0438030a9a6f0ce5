package rig

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"halvard.example/rollcall/profile"
)

// Release is a release of Debian, and so one build of each program. It is zero for any other system.
type Release struct {
	Codename string
	// Versions holds the series of each program.
	Versions map[string]string
	// Arguments holds what a program needs on its command line in this release alone.
	Arguments map[string]string
}

// Releases lists those whose programs have profiles, the oldest first.
var Releases = []Release{
	{
		Codename: "bookworm",
		Versions: map[string]string{
			"unbound": "1.17", "bind": "9.18", "knot": "5.6", "powerdns": "4.8", "dnsmasq": "2.90", "resolved": "252",
		},
	},
	{
		Codename: "trixie",
		Versions: map[string]string{
			"unbound": "1.22", "bind": "9.20", "knot": "5.7", "powerdns": "5.2", "dnsmasq": "2.91", "resolved": "257",
		},
		Arguments: map[string]string{"powerdns": "--enable-old-settings"},
	},
}

// FindRelease returns the release that is unpacked in a folder, or this machine's if the folder is empty.
func FindRelease(unpacked string) Release {
	// Without this file, the release is not known.
	description, _ := os.ReadFile(filepath.Join(unpacked, "/usr/lib/os-release"))
	lines := strings.Split(string(description), "\n")
	for _, release := range Releases {
		if slices.Contains(lines, "VERSION_CODENAME="+release.Codename) {
			return release
		}
	}
	return Release{}
}

// Profile returns the name of the profile for the release's build of a program.
func (r Release) Profile(program string) string {
	return profile.ForRelease(program, r.Versions[program])
}
