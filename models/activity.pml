/* Writing the primary and the journals at the same time, as src/host/splitter/activity_log.h allows it.
 *
 * primary.pml has the primary's cache, the tally and the reports. Here a write covers one of two blocks, and
 * reaches the primary in one step. It may do so before it is saved only if the note has its block. A read takes
 * two steps. A save of the note may be cut short, and so may a start.
 *
 * Checked: what is answered is in the log and on the primary, no read returns what is not saved, and history
 * equals the primary whenever a start ends.
 */
#ifndef WRITES
#define WRITES 3
#endif
#ifndef CRASHES
#define CRASHES 2
#endif

#define BIT(block) (1 << (block))
#define FOLLOW(block) history[block] = (ranges & BIT(block) -> disk[block] : history[block])

byte block_of[WRITES + 1];
bool is_made[WRITES + 1], is_early[WRITES + 1];
byte history[2], disk[2];
byte sent, saved, begun, answered;
byte usable, saving, noted; /* A bit for each block. */
byte seen, crashes, i, ranges;

#define START 0
#define FOLLOWED 1
#define SERVING 2
byte phase = SERVING;

inline find_flying(only_early) {
  for (i : answered + 1 .. begun) { ranges = ranges | (is_early[i] || !only_early -> BIT(block_of[i]) : 0) }
  i = 0
}

#ifdef BUG_ANSWER_BEFORE_THE_LOG
#define MAY_ANSWER(id) is_made[id]
#elif defined(BUG_ANSWER_BEFORE_THE_PRIMARY)
#define MAY_ANSWER(id) id <= saved
#else
#define MAY_ANSWER(id) is_made[id] && id <= saved
#endif

#ifdef BUG_WRITE_A_RANGE_THAT_IS_NOT_NOTED
#define EARLY 3
#elif defined(BUG_USE_A_NOTE_BEFORE_IT_IS_SAVED)
#define EARLY saving
#else
#define EARLY usable
#endif

#ifdef BUG_READ_WHAT_IS_NOT_SAVED
#define MAY_RETURN true
#else
#define MAY_RETURN (!is_early[seen] || seen <= saved)
#endif

active proctype host() {
  byte id;
end:
  do
  :: atomic { phase == SERVING && sent < WRITES -> sent++; if :: block_of[sent] = 0 :: block_of[sent] = 1 fi }
  :: atomic { phase == SERVING && saved < sent -> saved++; history[block_of[saved]] = saved }
  :: atomic { phase == SERVING && begun < sent && (begun < saved || EARLY & BIT(block_of[begun + 1])) ->
       find_flying(false);
       if :: !(ranges & BIT(block_of[begun + 1])) -> begun++; is_early[begun] = begun > saved :: else fi;
       ranges = 0 }
  :: atomic { phase == SERVING && answered < begun ->
       select (id : answered + 1 .. begun); disk[block_of[id]] = id; is_made[id] = true; id = 0 }
  :: atomic { phase == SERVING && answered < begun && MAY_ANSWER(answered + 1) ->
       answered++;
       assert(history[block_of[answered]] >= answered && disk[block_of[answered]] >= answered) }

  :: atomic { phase == SERVING && seen == 0 -> if :: seen = disk[0] :: seen = disk[1] fi }
  :: atomic { seen > 0 && MAY_RETURN -> assert(history[block_of[seen]] >= seen); seen = 0 }

  /* A block is given up before the note loses it, and used only once the note has it. */
  :: atomic { phase == SERVING && saving == noted ->
       select (id : 0 .. 3);
#ifndef BUG_DROP_A_RANGE_THAT_IS_BEING_WRITTEN
       find_flying(true);
#endif
       saving = id | ranges; usable = usable & saving; id = 0; ranges = 0 }
  :: atomic { phase == SERVING -> noted = saving }
  :: atomic { phase == SERVING && saving == noted -> usable = noted }

  :: atomic { crashes < CRASHES -> crashes++; phase = START; usable = 0; saving = noted; seen = 0 }
  :: atomic { phase == START ->
#ifndef BUG_FOLLOW_ONLY_WHAT_THE_LOG_LISTS
       ranges = noted;
#endif
       for (i : answered + 1 .. saved) { ranges = ranges | BIT(block_of[i]) }
       FOLLOW(0); FOLLOW(1);
       i = 0; ranges = 0; phase = FOLLOWED }
  :: atomic { phase == FOLLOWED ->
       assert(history[0] == disk[0] && history[1] == disk[1]);
       saved = sent; begun = sent; answered = sent; phase = SERVING }
  od
}
