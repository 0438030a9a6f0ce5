package population

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/base/parallel"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// Stakes is the part of a Difference that a real rollover's gate may have to look at again, long after the amendment.
type Stakes struct {
	// LastInstall is the latest new install that its resolver's own evidence does not follow, and LastSeenInstall
	// the latest that it does. Each is zero if there is none after the plan's start.
	LastInstall, LastSeenInstall int64
	// Falls lists the resolvers that leave or lose users, with the users that they had. ReadFalls reads any run of
	// these pieces.
	Falls [][]byte
	// Resettings lists in the same way those that behave otherwise and were not only observed.
	Resettings [][]byte

	unpacked, reset []byte
}

// MayDifferBySeed reports whether another seed may draw other Stakes.
func (d Difference) MayDifferBySeed() bool {
	return d.Joined+d.Left > 0 || d.fields&(installing|1<<value.Users) != 0
}

func (k *Stakes) add(part Stakes) {
	k.LastInstall = max(k.LastInstall, part.LastInstall)
	k.LastSeenInstall = max(k.LastSeenInstall, part.LastSeenInstall)
	k.Falls = append(k.Falls, part.Falls...)
	k.Resettings = append(k.Resettings, part.Resettings...)
}

func (k *Stakes) noteUsers(id []byte, had, has int64) {
	if has < had {
		k.unpacked = appendFall(k.unpacked, id, had)
	}
}

func appendFall(list, id []byte, had int64) []byte {
	return binary.AppendUvarint(append(binary.AppendUvarint(list, uint64(len(id))), id...), uint64(had))
}

// packFalls ends a shard's pieces.
func (k *Stakes) packFalls() {
	k.Falls, k.unpacked = withPiece(k.Falls, k.unpacked), nil
	k.Resettings, k.reset = withPiece(k.Resettings, k.reset), nil
}

func withPiece(pieces [][]byte, list []byte) [][]byte {
	if len(list) == 0 {
		return pieces
	}
	return append(pieces, slices.Clone(store.Compressor().EncodeAll(list, nil)))
}

// ReadFalls visits each resolver in some pieces of Stakes.Falls.
func ReadFalls(pieces []byte, visit func(id string, had int64)) error {
	rest, err := store.Decompressor().DecodeAll(pieces, nil)
	for err == nil && len(rest) > 0 {
		length, n := binary.Uvarint(rest)
		if n <= 0 || length >= uint64(len(rest)-n) {
			return errors.New("a list of lost users is damaged")
		}
		id := rest[n : n+int(length)]
		had, m := binary.Uvarint(rest[n+len(id):])
		visit(string(id), int64(had))
		rest = rest[n+len(id)+max(m, 1):]
	}
	return err
}

// noteInstalls takes those installs of a shard's i-th resolver that are not among some known ones.
func (k *Stakes) noteInstalls(s *Shard, i int, known installSet, room *Resolver) {
	installs, observed := s.installs(i, room)
	for _, install := range installs.possible {
		surer := slices.Contains(installs.certain, install) && !slices.Contains(known.certain, install)
		switch {
		case slices.Contains(known.possible, install) && !surer:
		case install.At > observed:
			k.LastInstall = max(k.LastInstall, install.At)
		default:
			k.LastSeenInstall = max(k.LastSeenInstall, install.At)
		}
	}
}

// An installSet has the installs of any of a resolver's candidates, and those of all.
type installSet struct{ possible, certain []Install }

// installs also returns the date of the resolver's evidence, if it has any installs.
func (s *Shard) installs(i int, room *Resolver) (set installSet, observed int64) {
	d := s.drawing(i, 0)
	if d.recipe[value.Installs]|d.recipe[value.Candidates] == 0 {
		return set, 0
	}
	d.key = s.Key(i)
	observed = d.observedAt(room)
	d.resolver(room)
	for k := range room.Behaviours {
		own := room.Behaviours[k].Installs
		if k == 0 {
			set.certain = slices.Clone(own)
		}
		set.possible = append(set.possible, own...)
		set.certain = slices.DeleteFunc(set.certain, func(one Install) bool { return !slices.Contains(own, one) })
	}
	return set, observed
}

// noteNewcomers takes the installs of the resolvers that only the later roster has.
func (k *Stakes) noteNewcomers(ctx context.Context, earlier, later *Roster) error {
	parts := make([]Stakes, later.Shards())
	err := parallel.Each(ctx, len(parts), func(number int) error {
		s, err := later.Shard(number)
		if err != nil {
			return err
		}
		indexes, err := earlier.Match(s)
		var room Resolver
		for i, index := range indexes {
			if index == None {
				parts[number].noteInstalls(s, i, installSet{}, &room)
			}
		}
		return err
	})
	for _, part := range parts {
		k.add(part)
	}
	return err
}
