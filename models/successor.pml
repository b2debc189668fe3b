/* A log that goes on without etcd, on a spare that the placement names. NOT BUILT: this model shows what it would
 * take. See journal/failover-without-etcd.md.
 *
 * Nodes 0 and 1 hold the open epoch. Either may seal its own copy, and go on with the spare, which joins only one
 * of them. Anyone may recover through etcd at any time. Any step may be put off for ever, so etcd may be down for
 * all, for some or for none, and nobody can tell which.
 *
 * Checked in every state: each acknowledged write is in the log that etcd has chosen, or may still choose.
 */
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define SPARE 2

/* What follows the open epoch: the successor that holder 0 or 1 leads, or one of these. */
#define ORDINARY 2
#define UNDECIDED 3

byte in_etcd = UNDECIDED;
byte vote[3] = UNDECIDED; /* On each node's disk. A holder votes only for its own successor. */
bool restarted[3];        /* Its disk may be old or empty, and it cannot tell. */
bool acknowledged[2];     /* That successor has saved a write. */
byte restarts;

inline check() {
  assert(!(acknowledged[0] && acknowledged[1]));
  assert(in_etcd == UNDECIDED || ((!acknowledged[0] || in_etcd == 0) && (!acknowledged[1] || in_etcd == 1)))
}

#ifdef BUG_A_RESTARTED_SPARE_JOINS
#define MAY_VOTE(n) (vote[n] == UNDECIDED && (n == SPARE || !restarted[n]))
#else
#define MAY_VOTE(n) (vote[n] == UNDECIDED && !restarted[n])
#endif

active [2] proctype holder() {
end_own:
  d_step { MAY_VOTE(_pid) -> vote[_pid] = _pid }
end_spare:
#ifdef BUG_EACH_HOLDER_HAS_ITS_OWN_SPARE
  d_step { vote[SPARE] != ORDINARY && !restarted[SPARE] -> vote[SPARE] = _pid }
#else
  d_step { MAY_VOTE(SPARE) -> vote[SPARE] = _pid }
#endif
  d_step { acknowledged[_pid] = true; check() }
  d_step { in_etcd = (in_etcd == UNDECIDED -> _pid : in_etcd); check() }
}

/* A successor is ruled out by either of its nodes, if that has voted otherwise and has not restarted. */
inline seal(n) {
  vote[n] = (vote[n] == UNDECIDED -> ORDINARY : vote[n]);
  if
#ifndef BUG_BELIEVE_A_RESTARTED_NODE
  :: restarted[n]
#endif
  :: else ->
     ruled_out[0] = ruled_out[0] || (n != 1 && vote[n] != 0);
     ruled_out[1] = ruled_out[1] || (n != 0 && vote[n] != 1);
     found = (n == SPARE && vote[n] != ORDINARY -> vote[n] : found)
  fi
}

#ifdef BUG_SEAL_ONLY_ONE_HOLDER
#define NONE_BEGAN (ruled_out[0] || ruled_out[1])
#else
#define NONE_BEGAN (ruled_out[0] && ruled_out[1])
#endif

active [2] proctype recovery() {
  bool ruled_out[2];
  byte found = UNDECIDED;
end:
  do
  :: d_step { seal(0) }
  :: d_step { seal(1) }
  :: d_step { seal(SPARE) }
  :: found != UNDECIDED -> break
  :: NONE_BEGAN -> found = ORDINARY; break
  od;
  in_etcd = (in_etcd == UNDECIDED -> found : in_etcd);
  check()
}

active proctype faults() {
  byte n;
end:
  do
  :: atomic {
       restarts < RESTARTS ->
       restarts++;
       select(n : 0 .. SPARE);
#ifndef BUG_A_NODE_GOES_BACK_WITH_ITS_MEMORY
       restarted[n] = true;
#endif
       if
       :: vote[n] = UNDECIDED
       :: skip
       fi;
       n = 0
     }
  od
}
