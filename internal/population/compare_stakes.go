package population

import (
	"encoding/binary"
	"errors"
	"slices"

	"halvard.example/rollcall/internal/population/facts"
	"halvard.example/rollcall/internal/population/store"
	"halvard.example/rollcall/internal/population/value"
)

// Stakes is the part of a Difference that a real rollover's gate may have to look at again, long after the amendment.
type Stakes struct {
	// LastInstall is the latest new install that its resolver's own evidence does not follow, and LastSeenInstall
	// the latest that it does. Each is zero if there is none after the plan's start.
	LastInstall, LastSeenInstall int64
	// Falls lists the resolvers that leave, or may lose users, with the users that they had. ReadFalls reads any run of
	// these pieces.
	Falls [][]byte

	unpacked []byte
	gained   int64
}

// MayDifferBySeed reports whether another seed may draw other Stakes.
func (d Difference) MayDifferBySeed() bool {
	return d.Joined+d.Left > 0 || d.fields&(installing|1<<value.Users) != 0
}

func (k *Stakes) add(part Stakes) {
	k.LastInstall = max(k.LastInstall, part.LastInstall)
	k.LastSeenInstall = max(k.LastSeenInstall, part.LastSeenInstall)
	k.Falls = append(k.Falls, part.Falls...)
	k.gained += part.gained
}

// Gained returns how many users the later population has added, which may be negative.
func (k *Stakes) Gained() int64 { return k.gained }

func (r *cellReader) isCountedByVolume() bool {
	return facts.AssumedIn(&r.cells)&facts.AssumedVolume != 0
}

// noteNewcomer takes the i-th resolver of a shard.
func (k *Stakes) noteNewcomer(s *Shard, i int, room *Resolver) {
	k.noteInstalls(s, i, installSet{}, room)
	k.gained += s.Users(i)
}

// noteRecount takes a resolver at which two readers stand. A share that an importer assumed from captures counts only
// at its latest. So a stated count that one replaces is kept, since no later fall would have it.
func (k *Stakes) noteRecount(was *cellReader, i int, is *cellReader, j int) {
	had, has := was.Users(i), is.Users(j)
	falls := has < had
	if is.isCountedByVolume() {
		falls = !was.isCountedByVolume() && had > 0
	}
	k.noteUsers(was.AppendID(make([]byte, 0, 64), i), had, has, falls)
}

func (k *Stakes) noteUsers(id []byte, had, has int64, falls bool) {
	k.gained += has - had
	if falls {
		k.unpacked = append(binary.AppendUvarint(k.unpacked, uint64(len(id))), id...)
		k.unpacked = binary.AppendUvarint(k.unpacked, uint64(had))
	}
}

// packFalls ends a shard's pieces.
func (k *Stakes) packFalls() {
	if len(k.unpacked) > 0 {
		k.Falls, k.unpacked = append(k.Falls, slices.Clone(store.Compressor().EncodeAll(k.unpacked, nil))), nil
	}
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
