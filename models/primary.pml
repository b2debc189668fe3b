/* A volume's writes, its splitter's crashes, and the start after each, as src/host/splitter does it.
 *
 * failover.pml checks the log, so here a write is saved in one step. Each write covers one block, or both.
 * The primary has a cache, of which a power cut keeps any blocks. The tally may lag by any amount, and so may
 * the report that lets the log forget ranges. A start may crash too.
 *
 * With EARLY, the primary may get a write before the log, once the intents list its range or a hot one around
 * it. They have two slots. One that is being written holds nothing, and each list may have any hot ranges.
 *
 * Checked: after any crash each block of the primary has its last acknowledged write or a later one, and
 * history equals the primary whenever a start ends. No write is answered or read before it is saved. No step
 * of a start assigns to the primary's blocks.
 */
#ifndef WRITES
#define WRITES 3
#endif
#ifndef CRASHES
#define CRASHES 2
#endif

#define RECORDS (WRITES + CRASHES + 1)
#define EACH_BLOCK(step) b = 0; step; b = 1; step; b = 0
#define COVERS(record) (blocks[record] >> b & 1)

#define WAITING 0
#define FLYING 1
#define WRITTEN 2
#define DURABLE 3

byte blocks[RECORDS]; /* By write id: a bit for each block. A write puts its id there. */
byte stage[RECORDS];
byte history[2], cache[2], disk[2], promised[2];
bool may_go_early[RECORDS];
byte slot[2], listed_hot; /* Blocks. */
bit next_slot;
bool is_listing;
byte list, list_hot, list_ends; /* The one that is being written. */
byte sent, saved, begun, answered, tallied, tally_on_disk, reported;
byte writes, crashes, b, i, in_doubt;

#define START 0
#define SYNCED 1
#define FOLLOWED 2
#define SERVING 3
byte phase = SERVING;

#ifdef BUG_WRITE_EARLY_IN_AN_UNNOTED_RANGE
#define IS_HOT(covered) (covered & listed_hot) != 0
#else
#define IS_HOT(covered) (covered & listed_hot) == covered
#endif

inline save() {
  saved++; may_go_early[saved] = false;
  EACH_BLOCK(history[b] = (COVERS(saved) -> saved : history[b]))
}

inline send(covered) {
  writes++; sent++; blocks[sent] = covered;
  may_go_early[sent] = IS_HOT(covered);
#ifndef EARLY
  save()
#endif
}

inline gather(after, last) {
  in_doubt = 0;
  for (i : after + 1 .. last) { in_doubt = in_doubt | blocks[i] }
  i = 0
}

inline advance(id) {
  if
  :: stage[id] == FLYING -> EACH_BLOCK(cache[b] = (COVERS(id) -> id : cache[b])); stage[id] = WRITTEN
  :: stage[id] == WRITTEN -> EACH_BLOCK(disk[b] = (COVERS(id) -> cache[b] : disk[b])); stage[id] = DURABLE
  :: else
  fi
}

#ifdef BUG_ANSWER_BEFORE_THE_SYNC
#define MAY_ANSWER(id) stage[id] >= WRITTEN && id <= saved
#elif defined(BUG_ANSWER_BEFORE_THE_LOG)
#define MAY_ANSWER(id) stage[id] == DURABLE
#else
#define MAY_ANSWER(id) stage[id] == DURABLE && id <= saved
#endif

active proctype host() {
  byte id;
end:
  do
  :: atomic { phase == SERVING && writes < WRITES -> if :: send(1) :: send(2) :: send(3) fi }
  :: atomic { phase == SERVING && saved < sent -> save() }

#ifdef EARLY
  :: atomic { phase == SERVING && !is_listing ->
       select (list_hot : 0 .. 3);
       gather(answered, sent);
#ifdef BUG_LIST_ONLY_WHAT_IS_HOT_NOW
       in_doubt = (list_hot != 0 -> 0 : in_doubt);
#endif
       is_listing = true; list = in_doubt | list_hot; list_ends = sent; in_doubt = 0; slot[next_slot] = 0;
#ifdef BUG_USE_A_HOT_RANGE_BEFORE_ITS_SYNC
       listed_hot = list_hot
#else
       listed_hot = listed_hot & list_hot
#endif
     }
  :: atomic { phase == SERVING && is_listing ->
       slot[next_slot] = list; next_slot = !next_slot; listed_hot = list_hot;
       for (i : saved + 1 .. sent) { may_go_early[i] = may_go_early[i] || i <= list_ends || IS_HOT(blocks[i]) }
       i = 0; is_listing = false; list = 0; list_hot = 0; list_ends = 0 }
#endif

  /* A read of either block. */
  :: atomic { phase == SERVING ->
#ifndef BUG_READ_WHAT_IS_NOT_SAVED
       gather(saved, begun);
#endif
       EACH_BLOCK(assert(in_doubt >> b & 1 || cache[b] <= saved));
       in_doubt = 0 }

  :: atomic { phase == SERVING && begun < sent && (begun < saved || may_go_early[begun + 1]) ->
       gather(answered, begun);
#ifdef BUG_LET_OVERLAPPING_WRITES_RACE
       in_doubt = 0;
#endif
       if :: !(in_doubt & blocks[begun + 1]) -> begun++; stage[begun] = FLYING :: else fi;
       in_doubt = 0 }
  :: atomic { phase == SERVING && answered < begun -> select (id : answered + 1 .. begun); advance(id); id = 0 }
  :: atomic { phase == SERVING && answered < begun && MAY_ANSWER(answered + 1) ->
       answered++;
       assert(answered <= saved);
       if :: tallied = answered :: skip fi;
       EACH_BLOCK(promised[b] = (COVERS(answered) -> answered : promised[b])) }
  :: atomic { phase == SERVING -> tally_on_disk = tallied }
#ifdef BUG_REPORT_WHAT_IS_ONLY_SAVED
  :: atomic { phase == SERVING -> reported = saved }
#else
  :: atomic { phase == SERVING -> reported = answered }
#endif

  /* A kill, or a power cut. A write that was under way may have reached any of its blocks. */
  :: atomic { crashes < CRASHES ->
       crashes++; phase = START;
       for (id : answered + 1 .. begun) {
         EACH_BLOCK(if :: stage[id] == FLYING && COVERS(id) -> cache[b] = id :: skip fi);
         stage[id] = WAITING
       }
       for (id : saved + 1 .. sent) { blocks[id] = 0; may_go_early[id] = false }
       id = 0; saved = sent; is_listing = false; list = 0; list_hot = 0; list_ends = 0; listed_hot = 0;
       next_slot = 0;
       if
       :: skip
       :: tallied = tally_on_disk; EACH_BLOCK(if :: disk[b] = cache[b] :: cache[b] = disk[b] fi)
       fi;
       assert(disk[0] >= promised[0] && disk[1] >= promised[1]) }

  :: atomic { phase == START ->
#ifndef BUG_FOLLOW_THE_CACHE
       EACH_BLOCK(disk[b] = cache[b]);
#endif
       phase = SYNCED }
  :: atomic { phase == SYNCED ->
       id = (tallied > reported -> tallied : reported);
#ifdef BUG_LEAVE_A_RANGE_UNFOLLOWED
       id++;
#endif
       gather(id, saved);
#ifndef BUG_FOLLOW_ONLY_WHAT_THE_LOG_LISTS
       in_doubt = in_doubt | slot[0] | slot[1];
#endif
       saved++; sent = saved; blocks[saved] = in_doubt;
       EACH_BLOCK(history[b] = (COVERS(saved) -> cache[b] : history[b]));
       id = 0; i = 0; in_doubt = 0; phase = FOLLOWED }
  :: atomic { phase == FOLLOWED ->
       assert(history[0] == cache[0] && history[1] == cache[1]);
       begun = saved; answered = saved; tallied = saved; tally_on_disk = saved; phase = SERVING }
  od
}
