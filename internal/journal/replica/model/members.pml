/*
 * Changes of the voters under the rules of ../members.go, with disks that come back old and so name old voters.
 * Run ./check.sh. Defining one of the names in capitals under "Weaker rules" weakens them.
 *
 * Checked: whoever wins an election, or commits, holds every committed entry. And after any cold start, all
 * replicas together can elect somebody.
 *
 * Simplified, since startup.pml covers boots and slow messages:
 *  - An election is one step, in a term that is new to all. So is the commit of a leader's last entry.
 *  - Every replica that never voted is a learner already. A plain entry stands for its admission.
 *  - With PLEDGES, all who lack that entry pledge it at once (../pledge.go), and forget that they have.
 *  - A candidate may or may not know that the last change in its log is committed.
 *  - A disk goes back to any part of its log. A removed replica runs on, and its disk may go back at any time.
 *  - A replica's folder keeps the last roster that it has applied. Where that is lost too, point 12 must tell it.
 */

#ifndef FOUNDERS
#define FOUNDERS 3
#endif
#ifndef MOST
#define MOST 5 /* replicas that ever vote */
#endif
#ifndef REMOVALS
#define REMOVALS 0
#endif
#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef TERMS
#define TERMS 1 /* in which a leader acts; one more election is checked */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef PLEDGES
#define PLEDGES false
#endif

/* Weaker rules */
#ifndef OLD_VOTERS_SUFFICE
#define OLD_VOTERS_SUFFICE false
#endif
#ifndef PROMOTE_WITHOUT_ALL
#define PROMOTE_WITHOUT_ALL false
#endif
#ifndef NO_KNOWN_ROSTER
#define NO_KNOWN_ROSTER false
#endif
#ifndef LEARNERS_NEVER_STAND
#define LEARNERS_NEVER_STAND false
#endif
#ifndef TWO_AT_ONCE
#define TWO_AT_ONCE false
#endif

#define BIT(i)         (1 << (i))
#define COUNT(s)       (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s, v) (2 * COUNT((s) & (v)) > COUNT(v))
#define MINORITY(s, v) (2 * COUNT((s) & (v)) < COUNT(v))

typedef Entry {
	byte parent, index, term;
	byte voters; /* once this entry is applied */
	byte sure;   /* the voters as of the commit index that travels with it */
	byte roster; /* the entry of the last change up to here */
	byte sureAt; /* and that of the change which left the sure voters */
	byte ever    /* all who have been voters */
}

Entry entry[ENTRIES + 1]; /* entry 0 is the empty log */
byte last[MOST], term[MOST];
byte leadsWith[MOST]; /* the voters that a leader has applied, and 0 for a follower */
byte known[MOST];     /* the entry of the roster that it was told of at its start */
byte bad;             /* the replicas that have lost data, and are recovering */
byte entries, committed, restarts, terms;

hidden byte i, k, e, some, everybody, anybody, told, ok;

/* The entry of the roster that a replica has applied, at the least. */
#define APPLIED(who) (leadsWith[who] == entry[last[who]].voters -> entry[last[who]].roster : entry[last[who]].sureAt)

/* Sets e to the entry of a log at the index of another entry, or to the log's last entry if it is shorter. */
inline find(log, other) {
	e = log;
	do
	:: entry[e].index > entry[other].index -> e = entry[e].parent
	:: else -> break
	od;
	skip
}

/* Sets ok if some are a quorum for a replica: a majority of caught-up voters, or everybody (point 8). */
inline quorum(who, applied) {
	everybody = applied | (OLD_VOTERS_SUFFICE -> 0 : entry[last[who]].voters);
	ok = (applied & ~bad & BIT(who)) && MAJORITY(some & ~bad, applied) || (some & everybody) == everybody
}

/* Sets ok if a replica stands and wins, and some to those of the asked who vote for it (points 8 and 10). */
inline poll(who, applied, among) {
	some = 0;
	for (i : 0 .. MOST - 1) {
		find(last[who], known[i]);
		some = some | (e == known[i] && (!(entry[last[i]].ever & BIT(i)) ||
			entry[last[who]].term > entry[last[i]].term ||
			entry[last[who]].term == entry[last[i]].term && entry[last[who]].index >= entry[last[i]].index) -> BIT(i) : 0)
	};
	some = some & (among | BIT(who));
	quorum(who, applied);
	ok = ok && (some & BIT(who) & (LEARNERS_NEVER_STAND -> applied : everybody))
}

inline checkProgress() {
	anybody = false;
	for (k : 0 .. MOST - 1) {
		told = 0; /* Any peer may say that a change in its log is committed. */
		for (i : 0 .. MOST - 1) {
			find(last[k], entry[last[i]].sureAt); told = (e == entry[last[i]].sureAt && e > told -> e : told)
		};
		poll(k, entry[told].voters, (BIT(MOST) - 1)); anybody = anybody || ok && (some & everybody) == everybody
	};
	assert(anybody)
}

inline elect(who, applied) {
	poll(who, applied, asked);
	if
	:: ok ->
		find(last[who], committed); assert(e == committed);
		if
		:: terms < TERMS ->
			terms++;
			for (i : 0 .. MOST - 1) {
				if
				:: some & BIT(i) -> term[i] = terms; leadsWith[i] = 0
				:: else
				fi
			};
			leadsWith[who] = applied
		:: else
		fi
	:: else
	fi
}

inline append(who, next) {
	entries++;
	entry[entries].parent = last[who]; entry[entries].index = entry[last[who]].index + 1;
	entry[entries].term = term[who]; entry[entries].sure = leadsWith[who];
	entry[entries].voters = next; entry[entries].ever = entry[last[who]].ever | next;
	entry[entries].roster = (next == entry[last[who]].voters -> entry[last[who]].roster : entries);
	entry[entries].sureAt = APPLIED(who);
	last[who] = entries
}

/* Sets some to those who have acknowledged all of a leader's log. */
inline holders(who) {
	some = 0;
	for (i : 0 .. MOST - 1) { some = some | (last[i] == last[who] && term[i] == term[who] -> BIT(i) : 0) };
	skip
}

inline commit(who) {
	holders(who); quorum(who, leadsWith[who]);
	told = some;
	for (i : 0 .. MOST - 1) { told = told | (term[i] <= term[who] -> BIT(i) : 0) };
	ok = ok || PLEDGES && MAJORITY(some, leadsWith[who]) && (told & everybody) == everybody;
	if
	:: ok ->
		find(last[who], committed); assert(e == committed);
		bad = (committed == last[who] -> bad : bad & ~(some & marked));
		committed = last[who];
		leadsWith[who] = (entry[committed].voters & BIT(who) -> entry[committed].voters : 0)
	:: else
	fi
}

/* The assumption. Sets ok if these bad disks are a minority of the voters, and of those that a change would bring. */
inline tolerable(disks) {
	ok = true;
	for (i : committed .. entries) { ok = ok && MINORITY(disks, entry[i].voters) };
	skip
}

#define NEWEST     entry[last[a]].voters
#define LEARNER    (entry[last[a]].ever + 1)
#define MAY_CHANGE (entry[committed].term == term[a] && (NEWEST == leadsWith[a] || TWO_AT_ONCE)) /* point 7 */

inline change(next) {
	if
	:: MINORITY(bad, next) -> append(a, next)
	:: else
	fi
}

/* Point 9. */
inline promote() {
	holders(a);
	if
	:: COUNT(NEWEST) % 2 == 1 || PROMOTE_WITHOUT_ALL ||
		(some & ~bad & NEWEST) == NEWEST && entry[last[a]].sure == NEWEST -> change((NEWEST | LEARNER))
	:: else
	fi
}

active proctype cluster() {
	byte a, b, asked;
	byte marked; /* the recovering replicas whose marker the newest entry is */
	d_step {
		entry[0].voters = BIT(FOUNDERS) - 1; entry[0].sure = entry[0].voters; entry[0].ever = entry[0].voters;
		terms = 1; entry[0].term = 1; term[0] = 1; leadsWith[0] = entry[0].voters
	};
	do
	:: atomic {
		select(a : 0 .. MOST - 1);
		if
		:: leadsWith[a] && entries < ENTRIES ->
			if
			:: d_step { append(a, NEWEST); marked = bad }
			:: d_step { MAY_CHANGE && LEARNER < BIT(MOST) -> promote() }
			:: select(b : 0 .. MOST - 1);
				if
				:: d_step {
					MAY_CHANGE && (NEWEST & BIT(b)) && COUNT(NEWEST) > 2 &&
						COUNT(entry[last[a]].ever & ~NEWEST) < REMOVALS -> change((NEWEST & ~BIT(b)))
				}
				:: else
				fi
			fi
		:: d_step { leadsWith[a] && entry[last[a]].term == term[a] && last[a] > committed -> commit(a) }
		:: leadsWith[a] ->
			select(b : 0 .. MOST - 1);
			if
			:: d_step { b != a && term[b] <= term[a] -> term[b] = term[a]; last[b] = last[a]; leadsWith[b] = 0 }
			:: else
			fi
		:: if
			:: terms < TERMS -> select(asked : 0 .. BIT(MOST) - 1)
			:: else -> asked = BIT(MOST) - 1
			fi;
			if
			:: d_step { b = entry[last[a]].sure; elect(a, b) }
			:: d_step { find(committed, last[a]); b = (e == last[a] -> NEWEST : entry[last[a]].sure); elect(a, b) }
			fi
		:: d_step { a == 0 -> checkProgress() }
		:: restarts < RESTARTS ->
			select(b : 0 .. entries); skip;
			d_step {
				tolerable((bad | BIT(a))); find(last[a], b);
				if
				:: ok && e == b ->
					restarts++; bad = bad | BIT(a); marked = marked & ~BIT(a);
					known[a] = (NO_KNOWN_ROSTER || known[a] > APPLIED(a) -> known[a] : APPLIED(a));
					last[a] = b; term[a] = 0; leadsWith[a] = 0
				:: else
				fi
			}
		fi;
		a = 0; b = 0; asked = 0
	}
	od
}
