/*
 * A replica that is replaced while it still runs, under point 15 of ../twins.go. Run ./check.sh.
 * Defining BOTH_COUNT leaves that point out. PLEDGES adds point 26 of ../pledge.go, and BROKEN_PLEDGES weakens that.
 *
 * Checked: committed entries form one chain.
 *
 * Simplified, since startup.pml covers boots and slow messages:
 *  - An election is one step. Two leaders may share a term.
 *  - A leader gathers acknowledgements of its last entry only, from either process of a name.
 *  - Those who lack that entry pledge it all at once.
 *  - Process N replaces process 0. It starts empty, and no other disk is bad.
 */

#ifndef N
#define N 3 /* names */
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef BOTH_COUNT
#define BOTH_COUNT false
#endif
#ifndef PLEDGES
#define PLEDGES false
#endif
#ifndef BROKEN_PLEDGES
#define BROKEN_PLEDGES false
#endif

#define BIT(i)     (1 << (i))
#define NAMES(s)   (((s) | (s) >> N) & (BIT(N) - 1))
#define COUNT(s)   (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define RECOVERING 255
#define REACHES(x, y) (entry[x].term > entry[y].term || entry[x].term == entry[y].term && entry[x].index >= entry[y].index)

typedef Entry {
	byte parent, index, term;
	byte marks; /* the process whose marker it is, as a bit */
	byte marker /* the index of the last marker up to here */
}

Entry entry[ENTRIES + 1]; /* entry 0 is the empty log */
byte last[N + 1], term[N + 1];
byte acked[N + 1];  /* who holds a leader's last entry, and 0 for a follower */
byte marked[N + 1]; /* the index at which it caught up */
byte pledged[N + 1];
byte entries, committed;

hidden byte i, e, some, counting, ok;

/* Sets e to the entry at an index of a log, or to the log's last entry if it is shorter. */
inline find(log, at) {
	e = log;
	do
	:: entry[e].index > at -> e = entry[e].parent
	:: else -> break
	od;
	skip
}

/* Sets ok if some are a quorum for a process: a majority of names that count, or all names. */
inline quorum(who) {
	counting = 0;
	for (i : 0 .. N) {
		counting = counting | (marked[i] != RECOVERING &&
			(i % N != 0 || BOTH_COUNT || marked[i] >= entry[last[who]].marker) -> BIT(i) : 0)
	};
	ok = (counting & BIT(who)) && 2 * COUNT(NAMES(some & counting)) > N || COUNT(NAMES(some)) == N
}

inline elect(who) {
	some = BIT(who);
	for (i : 0 .. N) {
		some = some | ((asked & BIT(i)) && i % N != who % N && term[i] < b &&
			REACHES(last[who], last[i]) && REACHES(last[who], pledged[i]) -> BIT(i) : 0)
	};
	quorum(who);
	for (i : 0 .. N) {
		term[i] = (some & BIT(i) -> b : term[i]); acked[i] = (some & BIT(i) -> 0 : acked[i])
	};
	acked[who] = (ok -> BIT(who) : 0)
}

inline append(who, whose) {
	entries++;
	entry[entries].parent = last[who]; entry[entries].index = entry[last[who]].index + 1;
	entry[entries].term = term[who]; entry[entries].marks = whose;
	entry[entries].marker = (whose -> entry[entries].index : entry[last[who]].marker);
	last[who] = entries; acked[who] = BIT(who)
}

inline commit(who) {
	some = acked[who]; quorum(who);
	if
	:: PLEDGES && !ok && 2 * COUNT(NAMES(some)) > N ->
		for (i : 0 .. N) {
			if
			:: (asked & BIT(i)) && !(NAMES(some) & BIT(i % N)) && term[i] <= term[who] ->
				term[i] = term[who]; acked[i] = 0; pledged[i] = (BROKEN_PLEDGES -> 0 : last[who]); some = some | BIT(i)
			:: else
			fi
		};
		ok = COUNT(NAMES(some)) == N
	:: else
	fi;
	if
	:: ok && entry[last[who]].index > entry[committed].index ->
		find(last[who], entry[committed].index); assert(e == committed); committed = last[who]
	:: ok && entry[last[who]].index <= entry[committed].index ->
		find(committed, entry[last[who]].index); assert(e == last[who])
	:: else
	fi
}

/* A process applies the committed part of its log. */
inline catchUp(who) {
	for (i : 1 .. ENTRIES) {
		find(committed, i); some = e;
		find(last[who], i);
		marked[who] = (e == some && entry[e].marks == BIT(who) -> entry[e].index : marked[who])
	};
	skip
}

active proctype cluster() {
	byte a, b, asked;
	marked[N] = RECOVERING;
	do
	:: atomic {
		select(a : 0 .. N);
		if
		:: d_step { acked[a] && entries < ENTRIES -> append(a, 0) }
		:: d_step { acked[a] && entries < ENTRIES -> append(a, BIT(0)) }
		:: d_step { acked[a] && entries < ENTRIES -> append(a, BIT(N)) }
		:: d_step { acked[a] && entry[last[a]].term == term[a] -> asked = BIT(N) - 1; commit(a) }
		:: d_step { PLEDGES && acked[a] && entry[last[a]].term == term[a] -> asked = BIT(N + 1) - 2; commit(a) }
		:: d_step { a % N == 0 -> catchUp(a) }
		:: acked[a] ->
			select(b : 0 .. N);
			if
			:: d_step {
				b % N != a % N && term[b] <= term[a] ->
				term[b] = term[a]; last[b] = last[a]; acked[b] = 0; acked[a] = acked[a] | BIT(b);
				pledged[b] = (REACHES(last[b], pledged[b]) -> 0 : pledged[b])
			}
			:: else
			fi
		:: select(b : 1 .. TERMS); select(asked : 0 .. BIT(N + 1) - 1);
			if
			:: d_step { b > term[a] && REACHES(last[a], pledged[a]) -> elect(a) }
			:: else
			fi
		fi;
		a = 0; b = 0; asked = 0
	}
	od
}
