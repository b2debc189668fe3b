/* A protected clone: src/node/history/origins.cc pins a point of the source, the splitter fills its disk from that,
 * and the clone's first copy is shipped, leaning on the source's pack where it may.
 *
 * The point has two cells, in one pack. The source's present needs only the first, so once the point expires the
 * pack can be hollowed, and once the source is deleted it can be swept. Any step may be put off for ever, which
 * covers crashes. collection.pml has rival collectors and the store's own catalogues.
 *
 * Checked: a clone that is served can always fetch what it lacks, and the store has all that its history names.
 */
#define BOTH 3
#define PRESENT 1

byte stored = BOTH; /* The cells that the pack holds, and those that the clone's history names. */
byte leans_on;
bool is_retained = true, is_pinned, log_has_ended, is_deleted, is_condemned;
byte bookmarks, generation; /* Revisions in etcd. */

#define NEEDED ((is_deleted -> 0 : (is_retained -> BOTH : PRESENT)) | leans_on)

active proctype thinning() {
end:
  atomic { !is_pinned -> is_retained = false }
}

active proctype deletion() {
  byte seen;
end:
  do
#ifdef BUG_DELETE_A_PINNED_SOURCE
  :: atomic { !is_deleted -> seen = bookmarks }
#else
  :: atomic { !is_deleted && !is_pinned -> seen = bookmarks }
#endif
    log_has_ended = true;
    atomic {
      if
#ifdef BUG_DELETE_ON_AN_OLD_LOOK
      :: true -> is_deleted = true; is_pinned = false
#else
      :: seen == bookmarks -> is_deleted = true; is_pinned = false
#endif
      :: else -> log_has_ended = false /* A new epoch begins. */
      fi
    }
  od
}

active proctype collector() {
  byte keep;
end:
  do
  :: (stored & ~NEEDED) != 0 ->
    atomic { if :: !is_condemned -> is_condemned = true; generation++ :: else fi }
    keep = NEEDED; /* The second mark. */
    atomic { stored = stored & keep; assert((leans_on & ~stored) == 0) }
  od
}

active proctype clone() {
  byte cell = 1, checked;
  bool matches;
  /* A leader that is about to be ended may still commit a bookmark. */
  atomic { if :: is_retained -> is_pinned = true; bookmarks++ :: else -> goto refused fi }
#ifndef BUG_TRUST_A_LATE_PIN
  if :: log_has_ended -> goto refused :: else fi;
#endif
#ifdef BUG_UNPIN_ONCE_SERVED
  atomic { is_pinned = false; bookmarks++ }
#endif
  do
  :: cell > 2 -> break
  :: else ->
    assert(!is_deleted && (stored & cell) != 0); /* The fill, or a read. */
ship:
#ifdef BUG_CLONE_IN_METADATA
    atomic { checked = generation; matches = true }
    atomic { is_pinned = cell < 2; bookmarks++ }
#else
    atomic { is_pinned = cell < 2; bookmarks++ }
    atomic { checked = generation; matches = !is_condemned }
#endif
    atomic {
      if
      :: checked != generation -> goto ship
      :: else -> leans_on = leans_on | (matches -> cell : 0); assert((leans_on & ~stored) == 0)
      fi
    }
    cell = cell * 2
  od;
refused:
  skip
}
