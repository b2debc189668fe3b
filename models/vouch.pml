/* A vouch that etcd saves in the log's stead, as src/node/log/noted_vouches.h says.
 *
 * The leader of epoch 0 has not heard that the policy is now `gap`, and goes on until it is sealed. The host
 * vouches in etcd, and may then write alone, come back in a new session, or stop cleanly and start alone. A
 * successor opens epoch 1. Any step may be put off for ever. Each tick, record and lone write has its own time.
 *
 * Checked: no reader and no catalogue calls a moment exact that lacks a write which the host made alone.
 */
#ifndef TIMES /* At most 14. */
#define TIMES 6
#endif

#define NEVER 15
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define UP_TO(time) ((2 << (time)) - 1)

typedef Group {
  byte time;
  byte vouched = NEVER;
  short gaps; /* A set of moments, as are `exact` and `lacking`. */
  bit session;
  bit attached = 1
}
#define SETTLED(state) (UP_TO(MIN(state.time, state.vouched)) & ~state.gaps)

Group old, fresh; /* At the end of each epoch. */
bit sealed;
byte clock;
short exact, lacking;
bit is_ahead; /* The primary has writes that the log lacks. */

/* etcd */
bit epoch;
byte note;
byte vouch = NEVER;

inline pass_time() {
  clock++;
  lacking = lacking | (is_ahead << clock)
}

inline copy(to, from) {
  to.time = from.time;
  to.vouched = from.vouched;
  to.gaps = from.gaps;
  to.session = from.session;
  to.attached = from.attached
}

inline add_vouch(state, until) {
  if
#ifdef BUG_FORGET_THE_VOUCH_OF_A_STOPPED_SPLITTER
  :: until != NEVER && state.attached -> state.vouched = until
#else
  :: until != NEVER && (state.attached || state.session == 0) -> state.vouched = until
#endif
  :: else
  fi;
#ifndef BUG_NO_GAP_FOR_AN_ENDED_SESSION
  if
  :: until != NEVER && state.session == 1 -> state.gaps = state.gaps | (UP_TO(state.time) & ~UP_TO(until))
  :: else
  fi
#endif
}

active proctype leader() {
end:
  do
  :: atomic { !sealed && clock < TIMES -> pass_time(); old.time = clock }
  :: note = old.time
  od
}

active proctype host() {
  byte seen;
  do
  :: seen = note;
    atomic {
      if
#ifdef BUG_VOUCH_ON_THE_POLICY_ALONE
      :: break
#endif
      :: epoch == 0 && seen == note -> vouch = seen; break
      :: else
      fi
    }
  od;
end:
  do
  :: atomic { clock < TIMES && old.session == 0 -> is_ahead = 1; pass_time() }
  :: atomic { !sealed && clock < TIMES && !is_ahead -> pass_time(); old.time = clock; old.attached = 0 }
  :: atomic { /* It attaches, promises to stay, and copies. The old leader's gap begins only now. */
      !sealed && clock < TIMES && old.session == 0 ->
      is_ahead = 0; pass_time(); old.time = clock; old.session = 1; old.attached = 1
    }
  od
}

/* LogNotes::cover, for a reader or a shipper of the old leader. */
active proctype reader() {
  Group read;
  atomic { copy(read, old) };
end_note:
  note >= read.time;
end_placement:
#ifdef BUG_COVER_DESPITE_A_VOUCH
  epoch == 0;
#else
  epoch == 0 && vouch == NEVER;
#endif
  exact = exact | SETTLED(read)
}

active proctype successor() {
  byte known = NEVER;
  known = vouch;
  atomic {
    sealed = 1;
    pass_time();
    copy(fresh, old);
    fresh.time = clock;
#ifndef BUG_OPEN_WITHOUT_THE_VOUCH
    add_vouch(fresh, known)
#endif
  };
end:
  atomic {
#ifndef BUG_SWAP_PAST_A_VOUCH
    known == vouch;
#endif
    epoch = 1
  };
  exact = exact | SETTLED(fresh)
}

/* The successor ships a batch that ends in the old epoch. */
active proctype shipper() {
  Group shipped;
  atomic { copy(shipped, old) };
end:
  atomic {
    epoch == 1;
#ifndef BUG_SHIP_WITHOUT_THE_VOUCH
    add_vouch(shipped, vouch);
#endif
    exact = exact | SETTLED(shipped)
  }
}

active proctype judge() {
end:
  atomic { (exact & lacking) != 0 -> assert(false) }
}
