/* A bypass in a `slow` group, as src/stored/format/bypass_rule.h says.
 *
 * One splitter has two volumes, whose records each reach the log in order, after any delay. An operator may order
 * a bypass at any time. Another host's volume may join the group, and leave it again.
 *
 * Checked: the log's end is never a point while it has a write that was made after one that it lacks. And while
 * no bypass was ordered and no other host has joined, no silence holds a moment back.
 */
#ifndef BYPASSES
#define BYPASSES 2
#endif

mtype = { ask, withdraw, lapse, report, synced, write };
chan records[2] = [2] of { mtype, byte }; /* A vouch has the era that its volume had heard of. */

/* The log. `era` stands for `one_splitter_since`, and rises whenever that does. */
bit may_bypass[2], held[2], in_gap[2];
bit is_shared, has_joined;
byte era;

/* The splitter. */
bit allowed[2], alone[2], copying[2], is_vouching[2];
bit unreported;
byte bypasses;

/* The truth: history has each volume's lone writes up to this bypass, and a write that was made after that one. */
byte has_lone[2];
byte has_later;

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_POINT (!held[0] && !held[1] && !in_gap[0] && !in_gap[1])

inline hold_all() {
  held[0] = held[0] | may_bypass[0];
  held[1] = held[1] | may_bypass[1]
}

inline check() {
  assert(!IS_POINT || (has_later <= has_lone[0] && has_later <= has_lone[1]));
  assert(IS_POINT || bypasses > 0 || has_joined)
}

active [2] proctype volume() {
end:
  do
  :: atomic { nfull(records[_pid]) && !alone[_pid] && !is_vouching[_pid] ->
       is_vouching[_pid] = 1;
       if
       :: records[_pid]!ask, era
       :: records[_pid]!withdraw, 0;
#ifndef BUG_WITHDRAW_BEFORE_FORBIDDING
          allowed[_pid] = 0
#endif
       fi }
  :: atomic { nfull(records[_pid]) && !alone[_pid] -> records[_pid]!write, bypasses }
  :: atomic { nfull(records[_pid]) && alone[_pid] ->
       if
       :: unreported -> records[_pid]!report, bypasses
       :: else -> records[_pid]!lapse, 0
       fi;
       alone[_pid] = 0;
       copying[_pid] = 1 }
  :: atomic { nfull(records[_pid]) && copying[_pid] -> records[_pid]!synced, bypasses; copying[_pid] = 0 }
  od
}

active proctype operator() {
end:
  do
  :: atomic { bypasses < BYPASSES && (allowed[0] || alone[0]) &&
#ifndef BUG_ASK_ONE_VOLUME
       (allowed[1] || alone[1]) &&
#endif
       true ->
       bypasses++;
       unreported = 1;
       alone[0] = 1; alone[1] = 1;
       copying[0] = 0; copying[1] = 0 }
  od
}

active proctype leader() {
  mtype kind;
  byte v, value;
end:
  do
  :: atomic { !has_joined ->
       has_joined = 1;
       is_shared = 1;
#ifndef BUG_JOIN_WITHOUT_HOLDING
       hold_all()
#endif
     }
  :: atomic { is_shared -> has_later = bypasses; check() }
  :: atomic { is_shared -> is_shared = 0; era++ }
  :: atomic {
       if
       :: records[0]?kind, value -> v = 0
       :: records[1]?kind, value -> v = 1
       fi;
       if
       :: kind == ask ->
#ifdef BUG_TRUST_A_LATE_VOUCH
          held[v] = is_shared;
#else
          held[v] = is_shared || value < era;
#endif
          may_bypass[v] = 1; allowed[v] = 1; is_vouching[v] = 0
       :: kind == withdraw -> held[v] = 0; may_bypass[v] = 0; allowed[v] = 0; is_vouching[v] = 0
       :: kind == report ->
#ifndef BUG_REPORT_FOR_ONE_VOLUME
          hold_all();
#endif
          era++;
          in_gap[v] = 1;
          unreported = unreported && value != bypasses
       :: kind == lapse -> in_gap[v] = 1
       :: kind == synced -> in_gap[v] = 0; has_lone[v] = value; has_later = MAX(has_later, value)
       :: kind == write -> has_later = MAX(has_later, value)
       fi;
       check();
       kind = 0; v = 0; value = 0 }
  od
}
