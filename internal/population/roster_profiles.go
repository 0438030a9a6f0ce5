package population

import (
	"slices"

	"halvard.example/rollcall/internal/population/value"
	"halvard.example/rollcall/profile"
)

// loadProfiles puts the default software first.
func (r *Roster) loadProfiles() error {
	for _, name := range append([]string{defaultSoftware}, profile.Names()...) {
		if p, _ := profile.Builtin(name); !slices.Contains(r.software, name) {
			r.software, r.profiles = append(r.software, name), append(r.profiles, p)
		}
	}
	for _, custom := range r.manifest.Profiles {
		p, err := custom.derive()
		if err != nil {
			return err
		}
		// A later release may have built in a name that this population had defined.
		if i := slices.Index(r.software, custom.Name); i >= 0 {
			r.profiles[i] = p
			continue
		}
		r.software, r.profiles = append(r.software, custom.Name), append(r.profiles, p)
	}
	return nil
}

// profileNamed returns the default for a name that binding will refuse.
func (r *Roster) profileNamed(software string) *profile.Profile {
	return r.profiles[max(value.IndexOf(software, r.software), 0)]
}

// A variant is a profile with the settings that a resolver's own fields replace.
type variant struct {
	base     *profile.Profile
	maxTTL   int64
	maxReply int
}

// profileOf returns the same copy each time, or the base if nothing differs.
func (r *Roster) profileOf(v variant) *profile.Profile {
	if v == (variant{v.base, v.base.MaxTTL, v.base.MaxReply}) {
		return v.base
	}
	found, ok := r.variants.Load(v)
	if !ok {
		p := *v.base
		p.MaxTTL, p.MaxReply = v.maxTTL, v.maxReply
		found, _ = r.variants.LoadOrStore(v, &p)
	}
	return found.(*profile.Profile)
}
