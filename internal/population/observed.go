package population

import "halvard.example/rollcall/keyset"

// Stored returns the keys that Learned shows as accepted, and as pending. One without an accepted key
// does not say what is trusted, so Anchors does.
func (b *Behaviour) Stored() (accepted, pending keyset.Keys) {
	for _, learned := range b.Learned {
		if learned.PendingSince == keyset.Always {
			accepted |= learned.Key
		} else {
			pending |= learned.Key
		}
	}
	return accepted, pending
}

// ImageAt returns the anchors that its installs have put in its image by a second.
func (b *Behaviour) ImageAt(second int64) keyset.Keys {
	image := b.Anchors
	for _, install := range b.Installs {
		if install.At <= second {
			image = install.Anchors
		}
	}
	return image
}
