package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halvard.example/rollcall/internal/base/must"
	"halvard.example/rollcall/internal/base/testsize"
	"halvard.example/rollcall/internal/journal/replica/disk"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of TestWholeReplicasAgree")
	seedCount = flag.Uint64("seeds", 60, "how many seeds it tries")
)

// Replicas and backups must hold just the records and blobs that a replay of the committed log gives.
// Even seeds run without mending, which could hide a faulty download. Odd ones spoil a replica's blobs on purpose.
func TestWholeReplicasAgree(t *testing.T) {
	testsize.Long(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for range 1000 {
				w.request()
				w.disturb()
				w.tick()
			}
			w.heal()
			for _, r := range w.replicas {
				if status := r.core.Status(); !status.CaughtUp || int(status.Applied) != len(w.log) {
					t.Fatalf("%+v is stuck before entry %d", status, len(w.log))
				}
				w.compare(r.core, true)
			}
		})
	}
}

// table is a machine with the commands "add KEY TEXT" and "drop FROM TO", which frees a range of blobs.
type table struct{ records *disk.Section }

type blobRange struct{ from, to int }

func numberedBlob(i int) []byte { return fmt.Append(nil, "blob ", i) }

func (r blobRange) Freed() (blobs [][32]byte, freed bool) {
	for i := r.from; i < r.to; i++ {
		blobs = append(blobs, sha256.Sum256(numberedBlob(i)))
	}
	return blobs, true
}

func (m *table) Apply(command []byte) any {
	var r blobRange
	if _, err := fmt.Sscanf(string(command), "drop %d %d", &r.from, &r.to); err == nil {
		return r
	}
	words := strings.Fields(string(command))
	m.records.Put(words[1], slices.Concat(m.records.Get(words[1]), []byte(words[2])))
	return nil
}

func (*table) Checkpoint() {}

func (m *table) Restore(records *disk.Section) error {
	m.records = records
	return nil
}

func contentsOf(records *disk.Section) map[string]string {
	contents := map[string]string{}
	for _, key := range records.Keys("") {
		contents[key] = string(records.Get(key))
	}
	return contents
}

var errPowerCut = errors.New("the power failed")

// A simulated replica is also its own disk, which may be full or lose power around a write.
type simulated struct {
	*disk.Memory
	world *world
	name  string
	core  *Core

	writesLeft int // before the power fails, unless it is 0
	dead       bool
	forgot     bool // its disk has gone back, and it has not caught up since
	image      *disk.Memory
	backup     *slowBackup
	asides     []func() // each runs at some later time, unless the replica restarts
}

func (r *simulated) Write(batch []disk.Record) error {
	if r.dead {
		return errPowerCut
	}
	for _, record := range batch {
		if record.Key == positionKey { // A checkpoint may be about to replace the log.
			var at position
			must.Have(0, json.Unmarshal(record.Value, &at))
			r.follow(at.Checkpoint.Index)
		}
	}
	r.dead, r.writesLeft = r.writesLeft == 1, max(r.writesLeft-1, 0)
	if !r.dead {
		return r.Memory.Write(batch)
	}
	if r.world.oneIn(2) {
		_ = r.Memory.Write(batch) // Nobody learns the outcome.
	}
	return errPowerCut
}

type slowBackup struct {
	moment
	end  func()
	keys []string
	copy *disk.Memory
}

type flight struct {
	Message
	due int
}

type world struct {
	t        *testing.T
	random   *rand.Rand
	replicas []*simulated
	names    []string

	mending, slowDisks               bool
	blobs, lateOneIn, latest, period int

	now    int
	calm   bool
	cut    string
	flying []flight
	log    [][]byte // the committed entries
	// history has the entries that put or dropped each blob.
	history map[[32]byte][]change
}

type change struct {
	entry uint64
	held  bool
}

func newWorld(t *testing.T, seed uint64) *world {
	t.Helper()
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), mending: seed%2 == 1, history: map[[32]byte][]change{}}
	w.slowDisks = seed%3 != 0
	w.names = strings.Split("ABCDE"[:w.oneOf(3, 3, 5)], "")
	w.blobs, w.period = w.oneOf(6, 30, 700), w.oneOf(2, 4, 8)
	w.lateOneIn, w.latest = w.oneOf(5, 15, 60), w.oneOf(5, 40, 200)
	for _, name := range w.names {
		r := &simulated{Memory: disk.NewMemory(), world: w, name: name, image: disk.NewMemory()}
		w.replicas = append(w.replicas, r)
		w.boot(r)
	}
	return w
}

func (w *world) oneOf(choices ...int) int { return choices[w.random.IntN(len(choices))] }
func (w *world) oneIn(n int) bool         { return w.random.IntN(n) == 0 }
func (w *world) anyReplica() *simulated   { return w.replicas[w.random.IntN(len(w.replicas))] }

func (w *world) boot(r *simulated) {
	r.endBackup()
	r.dead, r.writesLeft = false, 0
	r.asides = nil
	r.Limit(math.MaxInt)
	cfg := CoreConfig{
		Identity: Identity{Cluster: "seeded", Name: r.name, Members: w.names}, Disk: r, Machine: &table{},
		Random: w.random, CheckpointEvery: w.period, PageBytes: 60 + 3*w.blobs,
		Send: func(m Message) {
			if !r.dead {
				w.send(m)
			}
		},
	}
	if w.slowDisks {
		cfg.Aside = func(work func() func()) {
			r.asides = append(r.asides, func() { r.asides = append(r.asides, work()) })
		}
	}
	if w.mending { // Every blob that a replica should hold is needed.
		cfg.Needs = func(func([32]byte) ([]byte, error)) ([][32]byte, error) {
			r.follow(r.core.applied)
			return w.blobsAt(r.core.applied), nil
		}
	}
	r.core = must.Have(NewCore(cfg))
}

func (w *world) send(m Message) {
	due := w.now
	if !w.calm && m.Page != nil {
		due += w.random.IntN(3)
	}
	if !w.calm && w.oneIn(w.lateOneIn) {
		if w.oneIn(2) {
			w.flying = append(w.flying, flight{m, due})
		}
		due += w.random.IntN(w.latest)
	}
	w.flying = append(w.flying, flight{m, due})
}

// follow notes the entries that a replica is the first to apply.
func (r *simulated) follow(applied uint64) {
	w := r.world
	for index := uint64(len(w.log)) + 1; index <= applied; index++ {
		var saved raftpb.Entry
		must.Have(0, proto.Unmarshal(must.Have(disk.Get(r, logKey(index))), &saved))
		data := saved.GetData()
		w.log = append(w.log, data)
		var hashes [][32]byte
		e, _ := decodeEntry(data)
		if e.kind == blobEntry {
			hashes = append(hashes, sha256.Sum256(e.body))
		} else if bytes.HasPrefix(e.body, []byte("drop")) {
			hashes, _ = new(table).Apply(e.body).(blobRange).Freed()
		}
		for _, hash := range hashes {
			w.history[hash] = append(w.history[hash], change{index, e.kind == blobEntry})
		}
	}
}

func (w *world) blobsAt(entry uint64) [][32]byte {
	held := map[[32]byte]bool{}
	for hash, changes := range w.history {
		for _, c := range slices.Backward(changes) {
			if c.entry <= entry {
				held[hash] = c.held
				break
			}
		}
	}
	maps.DeleteFunc(held, func(_ [32]byte, held bool) bool { return !held })
	return sortedHashes(held)
}

// compare holds a replica to a replay of the log. Until all has settled, it may have blobs from a checkpoint
// that is ahead of it, and may not yet have mended what was spoilt.
func (w *world) compare(c *Core, settled bool) {
	replay := &table{disk.NewSection(disk.NewMemory(), "")}
	own := notes{Markers: map[string]uint64{}, Refusals: map[string]declined{}}
	for i, data := range w.log[:c.applied] {
		if e, _ := decodeEntry(data); e.kind == commandEntry {
			replay.Apply(e.body)
		} else if e.kind == markerEntry {
			own.Markers[string(e.body)] = uint64(i + 1)
			replay.records.Put(notesKey, encodeJSON(own))
		}
	}
	name := c.cfg.Identity.Name
	if !maps.Equal(contentsOf(c.store.state), contentsOf(replay.records)) {
		w.t.Fatalf("tick %d: %s has other records than entry %d leads to", w.now, name, c.applied)
	}
	if w.mending && !settled {
		return
	}
	held, want := must.Have(c.store.blobs.list()), w.blobsAt(c.applied)
	if slices.ContainsFunc(want, func(hash [32]byte) bool { return !held[hash] }) {
		w.t.Fatalf("tick %d: %s lacks a blob at entry %d", w.now, name, c.applied)
	}
	if w.mending { // A stray that has spread to every replica cannot be told from an upload.
		if !maps.Equal(held, must.Have(w.replicas[0].core.store.blobs.list())) {
			w.t.Fatalf("%s ends with other blobs than %s", name, w.names[0])
		}
	} else if len(held) > len(want) && (settled || int(c.applied) == len(w.log)) {
		w.t.Fatalf("tick %d: %s has %d blobs too many at entry %d", w.now, name, len(held)-len(want), c.applied)
	}
}

func (w *world) flush(r *simulated) {
	err := r.core.Flush()
	r.follow(r.core.applied)
	if errors.Is(err, errPowerCut) {
		w.boot(r)
		r.follow(r.core.applied)
	} else if err != nil {
		w.t.Fatalf("%s has stopped: %v", r.name, err)
	}
	r.forgot = r.forgot && !r.core.caughtUp
}

func (w *world) request() {
	r, first := w.anyReplica(), w.random.IntN(w.blobs)
	ignore := func(any, error) {}
	switch large := w.blobs > blobsPerFetch; {
	case w.oneIn(2):
		r.core.Propose(fmt.Appendf(nil, "add key%d %d,", w.random.IntN(12), w.now), ignore)
	case w.oneIn(4) && (!large || w.oneIn(5)):
		r.core.Propose(fmt.Appendf(nil, "drop %d %d", first, first+1+w.random.IntN(w.blobs)), ignore)
	case large && w.oneIn(25):
		for i := range w.random.IntN(w.blobs) {
			r.core.PutBlob(context.Background(), numberedBlob((first+i)%w.blobs), ignore)
		}
	default:
		r.core.PutBlob(context.Background(), numberedBlob(first), ignore)
	}
	w.flush(r)
}

func (w *world) disturb() {
	r := w.anyReplica()
	if d := r.core.download; d != nil && w.oneIn(20) {
		w.cut = d.source.name
	}
	switch draw := w.random.IntN(400); {
	case draw < 4:
		w.cut = ""
	case draw < 9:
		w.cut = r.name
	case draw < 14:
		w.cut = r.core.Status().Leader
	case draw < 17, draw < 30 && r.core.download != nil:
		r.writesLeft = 1 + w.random.IntN(5)
	case draw < 32:
		r.Limit(w.random.IntN(2000))
	case draw < 60:
		r.Limit(math.MaxInt)
	case draw < 61:
		r.image = r.Clone()
	case draw < 62 && !slices.ContainsFunc(w.replicas, func(r *simulated) bool { return r.forgot }):
		r.Memory, r.forgot = r.image.Clone(), true
		w.boot(r)
	case draw < 64 && w.mending:
		w.spoil(r, false)
	case draw < 85 && r.backup == nil && r.core.caughtUp:
		r.core.whenIdle(r.beginBackup)
	case draw < 90:
		w.compare(r.core, false)
	}
}

// spoil restarts a replica with blobs that no entry explains, and perhaps without some that it should have.
func (w *world) spoil(r *simulated, lose bool) {
	var batch []disk.Record
	for range 1 + w.random.IntN(w.blobs) {
		stray := numberedBlob(w.blobs + w.random.IntN(w.blobs))
		batch = append(batch, disk.Record{Key: blobKey(sha256.Sum256(stray)), Value: stray})
		if lose {
			batch = append(batch, disk.Record{Key: blobKey(sha256.Sum256(numberedBlob(w.random.IntN(w.blobs))))})
		}
	}
	r.Limit(math.MaxInt)
	must.Have(0, r.Memory.Write(batch))
	w.boot(r)
}

func (r *simulated) beginBackup() {
	r.endBackup()
	ctx, end := context.WithCancel(r.world.t.Context())
	m := must.Have(r.core.moment(ctx))
	keys := slices.Concat(must.Have(r.Keys(m.place)), must.Have(r.Keys(blobPrefix)))
	r.backup = &slowBackup{m, end, keys, disk.NewMemory()}
	must.Have(0, r.backup.copy.Write(m.first))
}

func (r *simulated) endBackup() {
	if r.backup != nil {
		r.backup.end()
		r.backup = nil
	}
}

func (w *world) continueBackup(r *simulated) {
	b := r.backup
	if count := min(len(b.keys), 1+w.blobs/4); count > 0 {
		page, err := b.read(r, b.keys[:count])
		if err != nil {
			r.endBackup()
		}
		b.keys = b.keys[count:]
		must.Have(0, b.copy.Write(page.received()))
		return
	}
	r.endBackup()
	id := Identity{Cluster: "restored", Name: "a backup", Members: []string{"a backup"}}
	must.Have(0, b.copy.Write([]disk.Record{identityRecord(formatVersion, id)}))
	w.compare(must.Have(NewCore(CoreConfig{Identity: id, Disk: b.copy, Machine: &table{}, Random: w.random})), false)
}

func (w *world) tick() {
	w.now++
	for _, r := range w.replicas {
		if r.backup != nil && w.oneIn(4) {
			w.continueBackup(r)
		}
		r.core.Tick()
		w.flush(r)
	}
	for range 6 {
		batch := w.flying
		w.flying = nil
		for _, f := range batch {
			if f.due > w.now {
				w.flying = append(w.flying, f)
			} else if f.From != w.cut && f.To != w.cut {
				w.deliver(f.Message)
			}
		}
		for _, r := range w.replicas {
			for len(r.asides) > 0 && (w.calm || !w.oneIn(3)) {
				i := w.random.IntN(len(r.asides))
				next := r.asides[i]
				r.asides = slices.Delete(r.asides, i, i+1)
				w.watchInstallation(r, next)
			}
		}
	}
}

func (w *world) deliver(m Message) {
	r := w.replicas[slices.Index(w.names, m.To)]
	w.watchInstallation(r, func() { must.Have(0, r.core.Receive(m)) })
}

func (w *world) watchInstallation(r *simulated, do func()) {
	format := r.core.store.format
	do()
	w.flush(r)
	if r.core.store.format != format {
		w.compare(r.core, false)
	}
}

func (w *world) heal() {
	w.calm, w.cut = true, ""
	for _, r := range w.replicas {
		r.writesLeft = 0
		r.Limit(math.MaxInt)
	}
	for range 500 {
		w.tick()
	}
	if w.mending { // Only now is it certain that the replica which is spared has every blob.
		for _, r := range w.replicas[1:] {
			w.spoil(r, true)
		}
		for range 400 {
			w.tick()
		}
	}
}
