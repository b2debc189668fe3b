/* A store that may lose or regain its disk between any two requests, against the two rules that must hold
 * there: src/node/catalogue/stamps.h, and delete_replaced() in src/node/collect/hollow.cc.
 *
 * Without its disk the store shows an empty bucket, which keeps what it takes. The real bucket may lose any
 * stamp, and get it back. Any step may be put off for ever, which stands for pauses, crashes and late requests.
 * A node asks for the three stamps together, and that look is taken to meet one disk: see
 * journal/whose-bucket.md. Nothing of the kind is assumed for the pack.
 *
 * Checked in every state:
 *   - the empty bucket never has two of the stamps that etcd names, so it never passes for ours;
 *   - the real bucket has a version of the pack.
 */
#ifndef NODES
#define NODES 2
#endif
#ifndef ROUNDS /* Of each node. */
#define ROUNDS 2
#endif

#define REAL 0
#define EMPTY 1
bit disk;

/* Stamps are numbered, and a bucket is the set of those that it has. */
#define HAS(bucket, stamp) (stamps[bucket] >> (stamp) & 1)
short stamps[2];
short lost;
byte named[3], revision, drawn = 3;

#define OLD 1
#define NEW 2
byte versions[2];

#define CHECK assert(HAS(EMPTY, named[0]) + HAS(EMPTY, named[1]) + HAS(EMPTY, named[2]) < 2 && versions[REAL] != 0)

proctype node() {
  byte seen[3], seen_revision, place, found, missing, fresh, round;
  do
  :: round == ROUNDS -> break
  :: else ->
     d_step { round++; seen[0] = named[0]; seen[1] = named[1]; seen[2] = named[2]; seen_revision = revision };
     d_step {
       for (place : 0 .. 2) { if :: HAS(disk, seen[place]) -> found++ :: else -> missing = place fi };
       skip
     };
     if
#ifdef BUG_TRUST_ONE_STAMP
     :: found == 1 || found == 2 ->
#else
     :: found == 2 ->
#endif
        d_step {
#ifdef BUG_STORE_A_STAMP_AGAIN
          fresh = seen[missing];
#else
          fresh = drawn; drawn++;
#endif
        };
        d_step { stamps[disk] = stamps[disk] | 1 << fresh; CHECK };
        d_step {
          if
#ifdef BUG_NAME_A_STAMP_LATE
          :: named[missing] = fresh; revision++
#else
          :: revision == seen_revision -> named[missing] = fresh; revision++
          :: else
#endif
          fi;
          CHECK
        }
     :: else
     fi;
     d_step { seen[0] = 0; seen[1] = 0; seen[2] = 0; seen_revision = 0; place = 0; found = 0; missing = 0; fresh = 0 }
  od
}

proctype collector() {
  bool has_both;
  versions[disk] = versions[disk] | NEW;
#ifdef BUG_ASK_FOR_EACH_VERSION
  has_both = (versions[disk] & OLD) != 0;
  has_both = has_both && (versions[disk] & NEW);
#else
  has_both = versions[disk] == (OLD | NEW);
#endif
  d_step {
    if
    :: has_both -> versions[disk] = versions[disk] & ~OLD; CHECK
    :: else
    fi
  }
}

init {
  atomic {
    named[1] = 1; named[2] = 2; stamps[REAL] = 7; versions[REAL] = OLD;
    byte count;
    do :: count < NODES -> run node(); count++ :: else -> break od;
#if NODES == 0
    run collector()
#endif
  };
#define LOSE(place) d_step { lost == 0 -> lost = stamps[REAL] & 1 << named[place]; stamps[REAL] = stamps[REAL] & ~lost }
end:
  do
  :: disk = !disk
  :: LOSE(0)
  :: LOSE(1)
  :: LOSE(2)
  :: d_step { stamps[REAL] = stamps[REAL] | lost; lost = 0 }
  :: lost = 0
  od
}
