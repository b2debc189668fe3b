/* A volume's writes, its splitter's crashes, and the start after each, as src/host/splitter does it.
 *
 * failover.pml checks the log, so here a write is saved in one step. Each write covers one block, or both.
 * The primary has a cache, of which a power cut keeps any blocks. The tally may lag by any amount, and so may
 * the report that lets the log forget ranges. A start may crash too.
 *
 * Checked: after any crash each block of the primary has its last acknowledged write or a later one, and
 * history equals the primary whenever a start ends. No step of a start assigns to the primary's blocks.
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
byte saved, begun, answered, tallied, tally_on_disk, reported;
byte writes, crashes, b, i, in_doubt;

#define START 0
#define SYNCED 1
#define FOLLOWED 2
#define SERVING 3
byte phase = SERVING;

inline save(covered) {
  writes++; saved++; blocks[saved] = covered;
  EACH_BLOCK(history[b] = (COVERS(saved) -> saved : history[b]))
}

inline find_flying() {
  in_doubt = 0;
  for (i : answered + 1 .. begun) { in_doubt = in_doubt | blocks[i] }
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
#define MAY_ANSWER(id) stage[id] >= WRITTEN
#else
#define MAY_ANSWER(id) stage[id] == DURABLE
#endif

active proctype host() {
  byte id;
end:
  do
  :: atomic { phase == SERVING && writes < WRITES -> if :: save(1) :: save(2) :: save(3) fi }
  :: atomic { phase == SERVING && begun < saved ->
       find_flying();
#ifdef BUG_LET_OVERLAPPING_WRITES_RACE
       in_doubt = 0;
#endif
       if :: !(in_doubt & blocks[begun + 1]) -> begun++; stage[begun] = FLYING :: else fi;
       in_doubt = 0 }
  :: atomic { phase == SERVING && answered < begun -> select (id : answered + 1 .. begun); advance(id); id = 0 }
  :: atomic { phase == SERVING && answered < begun && MAY_ANSWER(answered + 1) ->
       answered++;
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
       id = 0;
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
       for (i : id + 1 .. saved) { in_doubt = in_doubt | blocks[i] }
       saved++; blocks[saved] = in_doubt;
       EACH_BLOCK(history[b] = (COVERS(saved) -> cache[b] : history[b]));
       id = 0; i = 0; in_doubt = 0; phase = FOLLOWED }
  :: atomic { phase == FOLLOWED ->
       assert(history[0] == cache[0] && history[1] == cache[1]);
       begun = saved; answered = saved; tallied = saved; tally_on_disk = saved; phase = SERVING }
  od
}
