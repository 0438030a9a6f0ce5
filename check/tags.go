package check

import (
	"slices"

	"halvard.example/rollcall/keyset"
)

var tagCollision = rule{"key-tag-collision", Warning, "RFC 4034 appendix B"}

// A form is a real key with or without its revoke bit, which changes its tag.
type form struct {
	key, label string
	tags       []uint16
	appears    int64
}

// keyTags includes revocations that the plan does not make, since an emergency may call for them.
func (c *checker) keyTags() {
	var forms []form
	for i, key := range c.timeline.Keys {
		if !key.Real() {
			continue
		}
		published := c.firstPublished(i)
		revoked := c.firstSet(func(set keyset.KeySet) bool { return set.Revoked&(1<<i) != 0 })
		forms = append(forms,
			form{key.Name, key.Name, []uint16{key.Tag()}, published},
			form{key.Name, key.Name + " once revoked", key.RevokedTags(), max(published, revoked)})
	}
	for i, a := range forms {
		for _, b := range forms[i+1:] {
			shared := slices.IndexFunc(a.tags, func(tag uint16) bool { return slices.Contains(b.tags, tag) })
			if a.key == b.key || shared < 0 {
				continue
			}
			verb := "share"
			if len(a.tags)+len(b.tags) > 2 {
				verb = "may share"
			}
			c.report(tagCollision, max(a.appears, b.appears), "%s and %s %s the key tag %d. "+
				"Software and key-tag signals that go by the tag will confuse them, so generate another key",
				a.label, b.label, verb, a.tags[shared])
		}
	}
}

func (c *checker) firstPublished(k int) int64 {
	return c.firstSet(func(set keyset.KeySet) bool { return set.Published&(1<<k) != 0 })
}

// firstSet returns when the first matching set is served, or 0 if there is none.
func (c *checker) firstSet(matches func(keyset.KeySet) bool) int64 {
	if i := slices.IndexFunc(c.timeline.Sets, matches); i >= 0 {
		return max(c.timeline.Sets[i].From, 0)
	}
	return 0
}
