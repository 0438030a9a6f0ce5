package report

import (
	"fmt"
	"strings"

	"halvard.example/rollcall/internal/base/display"
)

// Exposure counts who trusts a stolen key at a phase's end.
type Exposure struct {
	// Keys names those that have been stolen so far.
	Keys []string `json:"keys"`
	// Resolvers are known to trust one of them, and the Unknown may.
	Resolvers    int64 `json:"resolvers"`
	Users        int64 `json:"users"`
	Unknown      int64 `json:"unknown"`
	UsersUnknown int64 `json:"users_unknown"`
}

// ExposureLimit sets the users who are exposed, or may be, against those whom the plan's users_exposed allows.
type ExposureLimit struct {
	Users   int64 `json:"users"`
	Allowed int64 `json:"allowed"`
}

// String gives a clause such as "a stolen key (K1) is trusted by 2 resolvers with 40 users".
func (e Exposure) String() string {
	some := func(resolvers, users int64) string {
		return display.Plural(resolvers, "resolver") + " with " + display.Plural(users, "user")
	}
	keys := "a stolen key (" + strings.Join(e.Keys, ", ") + ")"
	switch {
	case e.Resolvers+e.Unknown == 0:
		return "no resolver trusts " + keys
	case e.Unknown == 0:
		return fmt.Sprintf("%s is trusted by %s", keys, some(e.Resolvers, e.Users))
	case e.Resolvers == 0:
		return fmt.Sprintf("%s may be trusted by %s", keys, some(e.Unknown, e.UsersUnknown))
	}
	return fmt.Sprintf("%s is trusted by %s, and may be by %s",
		keys, some(e.Resolvers, e.Users), some(e.Unknown, e.UsersUnknown))
}

// LeastMargin is Margin, or what is left of users_exposed if that is less.
func (l *Limit) LeastMargin() int64 {
	if l.Exposed == nil {
		return l.Margin
	}
	return min(l.Margin, l.Exposed.Allowed-l.Exposed.Users)
}
