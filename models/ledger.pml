/* Collections that read a ledger in place of old history, as src/node/collect does it.
 *
 * collection.pml checks the fences, so here a commit and a pin are one step each. Pack 1 holds deltas of
 * pack 0. The first writes name it until retention drops them, and a sheet covers those. Later writes may
 * name either pack. Counts are left out, since any packs of the table may be the candidates. So is the
 * ledger's compare-and-swap: a collector begins from the last ledger that any saved, or from none.
 *
 * Checked in every state: the store has every pack, and its base, that the catalogue or the pin names.
 */
#ifndef COLLECTORS /* They run at once, and each may die at any step. */
#define COLLECTORS 1
#endif
#ifndef ROUNDS /* Of each. */
#define ROUNDS 3
#endif

#define BASE 1
#define DELTA 2
#define ALL 3
#define FIRST_WRITES 4 /* In a catalogue. Its other bits are the packs that later writes name. */
#define PACKS_OF(names) ((names) & ALL | ((names) & FIRST_WRITES) >> 1)
#define WITH_BASES(packs) ((packs) | ((packs) & DELTA) >> 1)
#define ANY_OF(set, packs) if :: set = 0 :: set = 1 :: set = 2 :: set = 3 fi; set = set & (packs)

byte named = FIRST_WRITES, pinned, condemned, stored = ALL;
byte saved_sheet = FIRST_WRITES, saved_table;

#define IS_WHOLE(names) (WITH_BASES(PACKS_OF(names)) & ~stored) == 0
#define CHECK assert(IS_WHOLE(named) && IS_WHOLE(pinned))

active proctype cluster() {
end:
  do
  :: named = named & ~FIRST_WRITES
  :: named = named & ~BASE
  :: named = named & ~DELTA
  :: d_step { !(condemned & BASE) -> named = named | BASE; CHECK }
  :: d_step { !condemned -> named = named | DELTA; CHECK }
  :: pinned = named
  :: pinned = 0
  od
}

/* The first writes are not walked: what the sheet says of them is taken for every timeline, but for a pin
 * that retains more. A pack enters the table with its bases, and is never described again. */
inline mark() {
  catalogue = named;
  atomic {
    if
    :: sheet = catalogue & FIRST_WRITES
    :: skip
    fi;
    marked = marked | PACKS_OF((catalogue | pinned) & ALL | sheet);
#ifndef BUG_TAKE_A_LATER_SHEET_FOR_A_PIN
    marked = marked | PACKS_OF(pinned & ~sheet);
#endif
#ifdef BUG_ENTER_NO_BASES
    table = table | marked;
#else
    table = table | WITH_BASES(marked & ~table);
#endif
    catalogue = 0
  }
}

/* A pack of the table that is not a candidate stays, and counts as wholly needed. */
#ifdef BUG_TRUST_A_COUNT
#define KEPT (table & ~candidates)
#else
#define KEPT (marked | table & ~candidates)
#endif
#ifdef BUG_TRACE_ONLY_CANDIDATES
#define NEEDED (KEPT | WITH_BASES(marked & candidates) & candidates)
#else
#define NEEDED (KEPT | WITH_BASES(KEPT) & candidates)
#endif

#define FORGET sheet = 0; table = 0; candidates = 0; marked = 0; doomed = 0
#define OR_DIE(step) if :: step :: d_step { FORGET }; goto begin fi

active [COLLECTORS] proctype collector() {
  byte catalogue, sheet, table, candidates, marked, doomed, rounds;
begin:
end:
  atomic { rounds < ROUNDS -> rounds++; if :: sheet = saved_sheet; table = saved_table :: sheet = FIRST_WRITES fi };
  mark();
  atomic { ANY_OF(candidates, table); ANY_OF(doomed, ALL & ~NEEDED); condemned = condemned | doomed };
  OR_DIE(mark());
  d_step { doomed = doomed & ~NEEDED; marked = 0; candidates = 0 };
  OR_DIE(d_step { stored = stored & ~doomed; CHECK });
  OR_DIE(d_step { saved_sheet = sheet; saved_table = table & ~doomed; FORGET });
  goto begin
}
