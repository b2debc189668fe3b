/* One epoch of a log and its failover, while machines go back to a snapshot with their memory.
 *
 * failover.pml gives each epoch one log. Here each copy has its own, since a leader that has gone back puts
 * other records at the same positions. Each record has a number of its own, which stands for its hash.
 *
 * Checked:
 *   - A write is acknowledged only while both copies have that very record.
 *   - A moment that was called exact is in the next epoch, or that opens with a gap.
 *   - If one machine went back, the next epoch has every acknowledged write, or its moments are unproven.
 *     They are so only if a copy did not answer the seal.
 *   - A holder of the closed span gives only the records that the next epoch continues.
 */
#ifndef RECORDS /* That are ever made. */
#define RECORDS 3
#endif
#ifndef REVERTS
#define REVERTS 2
#endif
#define L 0
#define F 1
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define LAST(n) node[n].log[node[n].length]
#define HAS(n, id) (depth[id] <= node[n].length && node[n].log[depth[id]] == id)
#define KEPT(id) (depth[id] <= depth[ending] && chosen[depth[id]] == id)
#define LEADS (node[L].live && !node[L].sealed)

typedef Node {
  byte length;
  byte log[RECORDS + 1];
  bool live;
  bool sealed;
  byte committed; /* These two are the leader's: records, or 0. */
  byte noted;
}

Node node[2];
Node saved[2];
bool is_saved;
byte reverts;
bool is_unsealed; /* A machine has forgotten a seal. */
byte made;
byte parent[RECORDS + 1];
byte depth[RECORDS + 1];
bool acknowledged[RECORDS + 1];
bool exact[RECORDS + 1];

byte note; /* In etcd. */
bool is_decided;
bool swapped;
byte ending; /* The last record that the next epoch continues. */
byte chosen[RECORDS + 1];
bool gap;

hidden byte i;

inline copy_node(to, from) {
  for (i : 0 .. RECORDS) { to.log[i] = from.log[i] }
  to.length = from.length; to.live = from.live; to.sealed = from.sealed;
  to.committed = from.committed; to.noted = from.noted
}

inline go_back(n) { node[n].live = false } /* It counts as restarted. */

active proctype copies() {
  d_step { node[L].live = true; node[F].live = true }
end:
  do
  :: d_step { /* leader.cc */
       LEADS && made < RECORDS ->
       made++; parent[made] = LAST(L); node[L].length++; depth[made] = node[L].length; LAST(L) = made
     }
  :: d_step { /* copies.cc */
       LEADS && node[F].live && !node[F].sealed && node[F].length < node[L].length ->
       if
       :: depth[node[L].committed] > node[F].length -> go_back(F)
#ifndef BUG_TAKE_A_RECORD_OF_ANOTHER_LOG
       :: depth[node[L].committed] <= node[F].length && !HAS(L, LAST(F)) -> node[F].sealed = true; go_back(L)
#endif
       :: else -> node[F].length++; LAST(F) = node[L].log[node[F].length]
       fi
     }
  :: d_step { /* replicator.cc */
       LEADS && node[F].live && !node[F].sealed && node[F].length > depth[node[L].committed] ->
       if
#ifdef BUG_ANSWER_WITH_A_POSITION
       :: node[F].length > node[L].length -> go_back(L)
#else
       :: !HAS(L, LAST(F)) -> go_back(L)
#endif
       :: else ->
          node[L].committed = node[L].log[node[F].length];
          for (i : 1 .. node[F].length) { assert(node[F].log[i] == node[L].log[i]); acknowledged[node[L].log[i]] = !is_decided }
       fi;
       skip
     }
  :: d_step { /* log_notes.cc */
       node[L].live && node[L].noted != node[L].committed ->
       if
#ifndef BUG_OVERWRITE_A_FORGOTTEN_NOTE
       :: note != node[L].noted -> go_back(L)
#endif
       :: else -> note = node[L].committed; node[L].noted = note
       fi
     }
#ifdef BUG_CALL_AN_UNNOTED_MOMENT_EXACT
  :: d_step { node[L].live && !swapped -> exact[node[L].committed] = true }
#endif
#ifdef BUG_SERVE_A_NOTE_OF_A_CLOSED_EPOCH
  :: d_step { node[L].live && swapped -> assert(gap || KEPT(node[L].noted)) }
#endif
  :: d_step { node[L].live && !swapped -> exact[node[L].noted] = true }
  od
}

active proctype faults() {
end:
  do
  :: d_step { node[F].live && !node[F].sealed && LEADS && !is_saved -> is_saved = true; copy_node(saved[L], node[L]); copy_node(saved[F], node[F]) }
  :: d_step { is_saved && reverts < REVERTS -> reverts++; is_unsealed = !is_decided && (is_unsealed || node[L].sealed); copy_node(node[L], saved[L]) }
  :: d_step { is_saved && reverts < REVERTS -> reverts++; is_unsealed = !is_decided && (is_unsealed || node[F].sealed); copy_node(node[F], saved[F]) }
  od
}

/* sealed_copies.cc. An answer is a copy's last record, and whether it counts as live. */
#define IS_IN(id, last, result) \
  i = last; do :: depth[i] > depth[id] -> i = parent[i] :: else -> break od; result = (i == id)

inline ask_for_seal(n) {
  node[n].sealed = true;
  answered[n] = true;
  last[n] = LAST(n);
  IS_IN(known, last[n], is_live[n]);
  is_live[n] = is_live[n] && node[n].live
}

inline give(n) {
#ifdef BUG_READ_ANY_HOLDER
  for (i : 1 .. MIN(depth[ending], node[n].length)) { assert(node[n].log[i] == chosen[i]) }
#else
  for (i : 1 .. depth[ending]) { assert(!HAS(n, ending) || node[n].log[i] == chosen[i]) }
#endif
}

active proctype successor() {
  byte known, last[2];
  bool answered[2], is_live[2], agree, fits[2], is_unproven;
end_idle:
  d_step { made > 0 -> known = note }
end_sealing:
  do
  :: d_step { !answered[L] -> ask_for_seal(L) }
  :: d_step { !answered[F] -> ask_for_seal(F) }
  :: d_step { !answered[L] -> node[L].live = false; ask_for_seal(L) } /* It has restarted. */
  :: d_step { !answered[F] -> node[F].live = false; ask_for_seal(F) }
  :: (answered[L] && answered[F]) || is_live[L] || is_live[F] -> break
  od;
  skip;
  d_step { /* log_end.cc */
    if
    :: !is_live[L] && !is_live[F] -> known = note
    :: else
    fi;
    IS_IN(last[F], last[L], agree);
    IS_IN(known, last[L], fits[L]);
    IS_IN(known, last[F], fits[F]);
    fits[L] = answered[L] && (fits[L] || depth[last[L]] < depth[known]);
    fits[F] = answered[F] && (fits[F] || depth[last[F]] < depth[known]);
    if
#ifdef BUG_BELIEVE_A_LIVE_COPY_ALONE
    :: is_live[F] -> ending = last[F]
#endif
#ifdef BUG_TAKE_THE_LONGEST_LOG
    :: fits[L] && depth[last[L]] > depth[last[F]] -> ending = last[L]
#endif
    :: fits[L] && (agree || !fits[F]) -> ending = last[L]
    :: else -> ending = (fits[F] -> last[F] : 0)
    fi;
    gap = depth[ending] < depth[known];
    i = ending;
    do
    :: i != 0 -> chosen[depth[i]] = i; i = parent[i]
    :: else -> break
    od;
#ifndef BUG_CALL_AN_UNHEARD_END_EXACT
    is_unproven = !answered[L] || !answered[F];
#endif
    for (i : 1 .. RECORDS) { assert(!acknowledged[i] || KEPT(i) || is_unproven || reverts > 1 || is_unsealed) }
    is_unproven = false;
    for (i : L .. F) { last[i] = 0; answered[i] = false; is_live[i] = false; fits[i] = false }
    for (i : 1 .. RECORDS) { acknowledged[i] = false }
    agree = false;
    is_unsealed = false;
    is_decided = true
  }
end_swapping:
  d_step { /* epoch_change.cc */
#ifndef BUG_SWAP_PAST_A_NEWER_NOTE
    note == known ->
#endif
    swapped = true;
    for (i : 1 .. RECORDS) { assert(!exact[i] || KEPT(i) || gap) }
    skip
  }
end_reading:
  do /* read_span.cc */
  :: d_step { give(L); skip }
  :: d_step { give(F); skip }
  od
}
