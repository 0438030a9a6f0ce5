/*
 * Raft under the start-up rule of ../startup.go, with disks that come back old or empty.
 * Run ./check.sh. Defining one of the names in capitals under "Weaker rules" weakens the rule.
 *
 * Checked: committed entries form one chain, no replica mistakes another entry for a committed one,
 * and a confirmed read sees the newest committed entry. With PROGRESS the faults may end in any state,
 * and then one election and one entry must let all replicas catch up.
 *
 * Simplified:
 *  - A request and its reply normally happen in one step, and either may be lost. Up to SLOW messages
 *    (0 to 2) at a time are held back instead, while a restart is still to come, to arrive at any later time.
 *  - An append carries the leader's whole log. Logs are paths in a tree, so a log is named by its last entry.
 *  - Every entry is a marker for each recovering replica whose boot its leader knows.
 *  - With UNSAVED, what a replica knows may be ahead of what it has saved (../saving.go). A write saves all of it.
 *  - With PLEDGES, a leader may ask anybody to pledge its last entry (../pledge.go), full or not.
 *  - Pre-votes and leases are left out. They only forbid steps.
 *  - All replicas start caught up, with empty logs. Any may lose its disk; replica 0 may get an old one.
 */

#ifndef N
#define N 3 /* replicas */
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef PROGRESS
#define PROGRESS 0
#endif
#ifndef UNSAVED
#define UNSAVED 0
#endif
#ifndef PLEDGES
#define PLEDGES 0
#endif
#ifndef SLOW
#define SLOW 1
#endif

#define MAJORITY (N / 2 + 1)
#define NOBODY   N
#define BIT(i)   (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

/* Weaker rules */
#ifdef PLAIN_RAFT
#define SUSPECT_AFTER(wiped) false
#elif defined EMPTY_ONLY
#define SUSPECT_AFTER(wiped) (wiped)
#else
#define SUSPECT_AFTER(wiped) true
#endif
#ifdef ALL_BUT_ONE
#define EVERYBODY (N - 1)
#elif defined NO_COLD_START
#define EVERYBODY (N + 1)
#else
#define EVERYBODY N
#endif
#ifndef NO_BOOT_CHECK
#define NO_BOOT_CHECK false
#endif
#ifndef NO_FORGETTING
#define NO_FORGETTING false
#endif
#ifndef UNGATED_VOTES
#define UNGATED_VOTES false
#endif
#ifndef UNGATED_ACKS
#define UNGATED_ACKS false
#endif
#ifndef UNGATED_READS
#define UNGATED_READS false
#endif
#ifndef SAME_TERM_AGAIN
#define SAME_TERM_AGAIN false
#endif
#ifndef NO_MARKER
#define NO_MARKER false
#endif

#ifndef PLEDGE_IN_ANY_TERM
#define PLEDGE_IN_ANY_TERM false
#endif

#ifndef ANSWER_UNSAVED
#define ANSWER_UNSAVED false
#endif
#ifndef COUNT_UNSAVED
#define COUNT_UNSAVED false
#endif

mtype = { Follower, Candidate, Leader, Vote, Grant, Append, Ack, Ask, Pledge };

typedef Entry {
	byte parent, index, term;
	byte marks /* the replicas for whose present boot it is a marker */
}

typedef Disk { byte term, vote = NOBODY, last }

typedef Replica {
	Disk disk, saved;           /* as Raft sees it, and as a crash would leave it */
	mtype role = Follower;
	byte boot, knows[N];
	bool recovering;
	bool bad;                   /* it has lost data and not caught up; the replica cannot see this */
	byte granted, trusted;      /* a candidate's votes: all of them, and those that count alone */
	byte acked[N], counted[N];  /* likewise, a leader's acknowledgements */
	byte excused[N];            /* the index that each has pledged */
	byte pledged;               /* the entry that this replica has */
	byte commit                 /* the last entry that this leader has committed */
}

typedef Message {
	mtype kind;
	byte from, to, fromBoot, toBoot, term, last;
	bool recovering
}

Entry entry[ENTRIES + 1]; /* entry 0 is the empty log */
Replica r[N];
Disk image;               /* an earlier state of replica 0's disk */
Message slow[SLOW + 1];   /* the last place holds the message being handled */
bool waits;               /* the message being handled may not leave until its sender has saved */
byte entries, restarts, committed;

#define m slow[SLOW]

hidden byte i, k, e, many, all, hold, peer;

/* Sets e to the entry at the given index in a log, or to the log's last entry if it is shorter. */
inline find(log, at) {
	e = log;
	do
	:: entry[e].index > at -> e = entry[e].parent
	:: else -> break
	od;
	skip
}

inline copyDisk(x, y) { x.term = y.term; x.vote = y.vote; x.last = y.last }

inline save(who) { copyDisk(r[who].saved, r[who].disk) }

inline copy(a, b) {
	a.kind = b.kind; a.from = b.from; a.to = b.to; a.fromBoot = b.fromBoot; a.toBoot = b.toBoot;
	a.term = b.term; a.last = b.last; a.recovering = b.recovering
}

inline erase(a) {
	a.kind = 0; a.from = 0; a.to = 0; a.fromBoot = 0; a.toBoot = 0; a.term = 0; a.last = 0; a.recovering = 0
}

inline compose(what, sender, receiver, log) {
	peer = receiver;
	m.kind = what; m.last = log; m.from = sender; m.to = peer;
	m.fromBoot = r[m.from].boot; m.toBoot = r[m.from].knows[m.to];
	m.term = r[m.from].disk.term; m.recovering = r[m.from].recovering;
	waits = m.kind == Vote || m.kind != Append && m.kind != Ask && !ANSWER_UNSAVED /* point 19 */
}

inline stepDown(who) {
	r[who].role = Follower; r[who].granted = 0; r[who].trusted = 0; r[who].commit = 0;
	for (k : 0 .. N - 1) { r[who].acked[k] = 0; r[who].counted[k] = 0; r[who].excused[k] = 0 };
	skip
}

/* Point 2. The code may also step down, which only forbids steps. */
inline learn(who, other, itsBoot) {
	if
	:: r[who].knows[other] != itsBoot && !NO_FORGETTING ->
		r[who].granted = r[who].granted & ~BIT(other); r[who].trusted = r[who].trusted & ~BIT(other);
		r[who].acked[other] = 0; r[who].counted[other] = 0; r[who].excused[other] = 0
	:: else
	fi;
	r[who].knows[other] = itsBoot
}

#define me       r[m.to]
#define SUSPECT  (m.recovering || me.recovering)
#define REACHES(x, y) (entry[x].term > entry[y].term || entry[x].term == entry[y].term && entry[x].index >= entry[y].index)
#define UP_TO_DATE REACHES(m.last, me.disk.last)

inline onVote() {
	if
	:: (me.disk.vote == NOBODY || me.disk.vote == m.from) && UP_TO_DATE && REACHES(m.last, me.pledged) ->
		me.disk.vote = m.from;
		compose(Grant, m.to, m.from, 0)
	:: else -> erase(m)
	fi
}

/* Point 3. */
inline onGrant() {
	me.granted = me.granted | BIT(m.from);
	me.trusted = me.trusted | (!SUSPECT || UNGATED_VOTES -> BIT(m.from) : 0);
	if
	:: COUNT(me.trusted) >= MAJORITY || COUNT(me.granted) >= EVERYBODY ->
		me.role = Leader; me.granted = 0; me.trusted = 0
	:: else
	fi;
	erase(m)
}

/* As in Raft, an entry is recognised by its index and term alone. */
inline onAppend() {
	stepDown(m.to);
	find(me.disk.last, entry[m.last].index);
	if
	:: entry[e].index != entry[m.last].index || entry[e].term != entry[m.last].term -> me.disk.last = m.last
	:: else
	fi;
	if
	:: NO_MARKER -> me.recovering = false; me.bad = false
	:: else
	fi;
	compose(Ack, m.to, m.from, m.last)
}

inline commitEntry() {
	me.commit = m.last;
	if
	:: entry[m.last].index > entry[committed].index ->
		find(m.last, entry[committed].index); assert(e == committed); committed = m.last
	:: else ->
		find(committed, entry[m.last].index); assert(e == m.last)
	fi;
	for (i : 0 .. N - 1) {
		find(r[i].disk.last, entry[m.last].index);
		assert(e == m.last || entry[e].index != entry[m.last].index || entry[e].term != entry[m.last].term)
	};
	skip
}

/* Point 26. */
inline onAsk() {
	stepDown(m.to);
	me.pledged = (REACHES(me.pledged, m.last) -> me.pledged : m.last);
	compose(Pledge, m.to, m.from, m.last)
}

/* Points 4 and 26. */
inline onAck() {
	k = entry[m.last].index;
	if
	:: m.kind == Pledge -> me.excused[m.from] = (k > me.excused[m.from] -> k : me.excused[m.from])
	:: else ->
		me.acked[m.from] = (k > me.acked[m.from] -> k : me.acked[m.from]);
		me.counted[m.from] = ((!SUSPECT || UNGATED_ACKS) && k > me.counted[m.from] -> k : me.counted[m.from])
	fi;
	find(me.saved.last, k);
	many = (e == m.last || COUNT_UNSAVED); all = many; hold = many; /* point 19 */
	for (i : 0 .. N - 1) {
		many = many + (me.counted[i] >= k); hold = hold + (me.acked[i] >= k);
		all = all + (me.acked[i] >= k || me.excused[i] >= k)
	};
	if
	:: (many >= MAJORITY || all >= EVERYBODY && hold >= MAJORITY) &&
		entry[m.last].term == me.disk.term && k > entry[me.commit].index ->
		commitEntry()
	:: else
	fi;
	for (i : 0 .. N - 1) { /* What is committed needs no count, and forgetting it saves states. */
		me.acked[i] = (me.acked[i] > entry[me.commit].index -> me.acked[i] : 0);
		me.counted[i] = (me.counted[i] > entry[me.commit].index -> me.counted[i] : 0);
		me.excused[i] = (me.excused[i] > entry[me.commit].index -> me.excused[i] : 0)
	};
	erase(m)
}

/* Handles m, and leaves the reply there if there is one. */
inline receive() {
	learn(m.to, m.from, m.fromBoot);
	if
	:: m.toBoot != me.boot && !NO_BOOT_CHECK -> erase(m)                                      /* point 1 */
	:: else ->
		if
		:: m.kind == Vote && m.recovering && m.term <= me.disk.term && !SAME_TERM_AGAIN -> erase(m) /* point 5 */
		:: else ->
			if
			:: m.term > me.disk.term -> me.disk.term = m.term; me.disk.vote = NOBODY; stepDown(m.to)
			:: else
			fi;
			if
			:: m.term == me.disk.term && m.kind == Vote -> onVote()
			:: m.term == me.disk.term && m.kind == Grant && me.role == Candidate -> onGrant()
			:: m.term == me.disk.term && m.kind == Append && me.role != Leader -> onAppend()
			:: m.term == me.disk.term && m.kind == Ask && me.role != Leader -> onAsk()
			:: m.term < me.disk.term && m.kind == Ask && PLEDGE_IN_ANY_TERM ->
				k = m.term; compose(Pledge, m.to, m.from, m.last); m.term = k
			:: m.term == me.disk.term && (m.kind == Ack || m.kind == Pledge) && me.role == Leader -> onAck()
			:: else -> erase(m)
			fi
		fi
	fi
}

inline campaign(who) {
	stepDown(who);
	r[who].disk.term++; r[who].disk.vote = who;
	r[who].role = Candidate; r[who].granted = BIT(who); r[who].trusted = BIT(who)
}

inline appendEntry(who) {
	entries++;
	entry[entries].parent = r[who].disk.last;
	entry[entries].index = entry[r[who].disk.last].index + 1;
	entry[entries].term = r[who].disk.term;
	for (i : 0 .. N - 1) {
		entry[entries].marks = entry[entries].marks | (r[i].recovering && r[who].knows[i] == r[i].boot -> BIT(i) : 0)
	};
	r[who].disk.last = entries
}

inline unmark(who) {
	for (i : 0 .. ENTRIES) { entry[i].marks = entry[i].marks & ~BIT(who) };
	skip
}

/* Points 6 and 20: some entry of its saved log is committed and is its marker. */
inline catchUp(who) {
	many = 0;
	for (k : 1 .. ENTRIES) {
		find(committed, k); all = e;
		find(r[who].saved.last, k);
		many = many || e == all && (entry[e].marks & BIT(who))
	};
	if
	:: many -> r[who].recovering = false; r[who].bad = false; unmark(who)
	:: else
	fi
}

/* A leader has committed in its term. It, or any replica that polls the others, answers if a majority counts. */
inline confirmRead(who) {
	many = 0;
	for (i : 0 .. N - 1) {
		many = many + (r[i].disk.term <= r[who].disk.term && (!r[i].recovering || UNGATED_READS))
	};
	assert(many < MAJORITY || r[who].commit == committed)
}

inline restart(who, wiped) {
	restarts++;
	copyDisk(r[who].disk, r[who].saved);
	stepDown(who); unmark(who);
	r[who].pledged = 0; r[who].boot++; r[who].knows[who] = r[who].boot;
	r[who].recovering = r[who].recovering || SUSPECT_AFTER(wiped)
}

inline tellAll(what, who, other) {
	for (other : 0 .. N - 1) {
		if
		:: other != who -> compose(what, who, other, r[who].disk.last)
		:: else
		fi;
		do
		:: m.kind != 0 -> save(m.from); receive()
		:: else -> break
		od
	};
	skip
}

/* Everybody says hello, and the replica with the best log stands in a new term. */
inline electTheBest(best, other) {
	for (other : 0 .. N - 1) {
		for (i : 0 .. N - 1) { learn(other, i, r[i].boot) };
		compose(Vote, other, best, r[other].disk.last);
		best = (UP_TO_DATE -> other : best)
	};
	erase(m);
	for (i : 0 .. N - 1) {
		r[best].disk.term = (r[i].disk.term > r[best].disk.term -> r[i].disk.term : r[best].disk.term)
	};
	campaign(best); tellAll(Vote, best, other);
	assert(r[best].role == Leader)
}

inline catchAllUp(leader, other) {
	appendEntry(leader); tellAll(Append, leader, other);
	for (other : 0 .. N - 1) { catchUp(other); assert(!r[other].recovering) };
	assert(committed == entries)
}

#if N == 3
#define ANY(x) if :: x = 0 :: x = 1 :: x = 2 fi
#define BAD    (r[0].bad + r[1].bad + r[2].bad)
#else
#define ANY(x) if :: x = 0 :: x = 1 :: x = 2 :: x = 3 :: x = 4 fi
#define BAD    (r[0].bad + r[1].bad + r[2].bad + r[3].bad + r[4].bad)
#endif
#define LEAVES (m.kind != 0 && !waits)
#define LAST(who)      entry[r[who].disk.last]
#define HOLDS(who, x)  (x < N && r[who].acked[x % N] >= LAST(who).index)
#define HOLDERS(who)   (1 + HOLDS(who, 0) + HOLDS(who, 1) + HOLDS(who, 2) + HOLDS(who, 3) + HOLDS(who, 4))
#define MAY_ASK(who)   (LAST(who).term == r[who].disk.term && HOLDERS(who) >= MAJORITY)
#define MAY_DELAY (restarts < RESTARTS)
#define MAY_GO_BAD(who) (restarts < RESTARTS && (r[who].bad || BAD < N - MAJORITY))

active proctype cluster() {
	byte a, b;
	do
#if PROGRESS
	:: atomic { d_step { electTheBest(a, b) }; d_step { catchAllUp(a, b) }; skip; break }
#endif
	:: atomic {
		ANY(a);
		if
		:: d_step { r[a].role != Leader && r[a].disk.term < TERMS && REACHES(r[a].disk.last, r[a].pledged) -> campaign(a) }
		:: d_step { r[a].role == Leader && entries + PROGRESS < ENTRIES -> appendEntry(a) }
		:: d_step { r[a].commit != 0 && !r[a].recovering -> confirmRead(a) }
		:: d_step { r[a].recovering -> catchUp(a) }
		:: d_step { restarts < RESTARTS -> restart(a, false) }
		:: d_step {
			MAY_GO_BAD(a) -> restart(a, true);
			r[a].bad = true; r[a].disk.term = 0; r[a].disk.vote = NOBODY; r[a].disk.last = 0; save(a)
		}
		:: d_step {
			a == 0 && MAY_GO_BAD(0) -> restart(0, false);
			r[0].bad = true; copyDisk(r[0].disk, image); save(0)
		}
		:: d_step { a == 0 && restarts < RESTARTS -> copyDisk(image, r[0].saved) }
		:: d_step { save(a) }
		:: ANY(b);
			if
			:: d_step { r[a].knows[b] != r[b].boot -> learn(a, b, r[b].boot) } /* a hello */
			:: d_step { a != b && r[a].role == Candidate -> compose(Vote, a, b, r[a].disk.last) }
			:: d_step { a != b && r[a].role == Leader -> compose(Append, a, b, r[a].disk.last) }
			:: d_step { PLEDGES && a != b && r[a].role == Leader && MAY_ASK(a) -> save(a); compose(Ask, a, b, r[a].disk.last) }
			:: else
			fi
		:: d_step { a < SLOW -> copy(m, slow[a]); erase(slow[a]) }
		fi;
		do
		:: m.kind == 0 -> break
		:: d_step { m.kind != 0 && waits -> save(m.from); waits = false }
		:: d_step { LEAVES -> receive() }
		:: d_step { m.kind == Grant || m.kind == Ack || m.kind == Pledge -> erase(m) }
		:: d_step { LEAVES && SLOW > 0 && slow[0].kind == 0 && MAY_DELAY -> copy(slow[0], m); erase(m) }
		:: d_step { LEAVES && SLOW > 1 && slow[SLOW / 2].kind == 0 && MAY_DELAY -> copy(slow[SLOW / 2], m); erase(m) }
		od;
		d_step {
			if
			:: restarts == RESTARTS -> image.term = 0; image.vote = NOBODY; image.last = 0
			:: else
			fi;
			if /* After the last crash, nothing could tell the difference. */
			:: !UNSAVED || restarts == RESTARTS -> for (i : 0 .. N - 1) { save(i) }
			:: else
			fi;
			a = 0; b = 0; waits = false
		}
	}
	od
}
