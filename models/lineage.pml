/* Disks that would each be one volume's primary, as src/host/splitter/lineage.cc decides it.
 *
 * A content is a number, and each write makes a new one. A disk's splitter may stand still at any step, so
 * another may begin beside it, and it may crash at any step, which keeps only its note. Nobody gives
 * `--supersede`. A `--from` differs only in the content that is compared, so it is left out.
 * A disk and its note may become copies of a snapshot of any host, which is a clone or a revert. A write and
 * its note are one step, so a snapshot from amid a write is left out.
 *
 * Checked at each attachment: the disk holds every write that the log has.
 */
#ifndef DISKS
#define DISKS 2
#endif
#ifndef STARTS /* Of each disk's splitter. */
#define STARTS 2
#endif
#define WRITES 2

byte latest, last_write, lineage = 1, session, drawn = 1, sessions;
byte old_content, old_ours, old_noted, old_replaced, old_replaced_write; /* The snapshot. */

active [DISKS] proctype disk() {
  byte content, starts, ours;
  byte noted = (_pid == 0), replaced, replaced_write; /* Its note. The first disk is the volume's. */
  byte seen_latest, seen_write, seen_lineage, seen_session;
start:
  if
  :: starts == STARTS -> goto end
  :: starts < STARTS -> starts++
  fi;
  if
  :: atomic { content = latest; noted = 0 } /* It is restored, and gets an empty state directory. */
  :: noted = 0                              /* It only loses that. */
  :: atomic {
      old_noted != 0 ->
      content = old_content; ours = old_ours; noted = old_noted;
      replaced = old_replaced; replaced_write = old_replaced_write
    }
  :: skip
  fi;
  atomic { seen_latest = latest; seen_write = last_write; seen_lineage = lineage; seen_session = session }
  if
#ifdef BUG_KNOW_A_NOTE_THAT_IS_BEHIND
  :: noted != 0 && noted == seen_lineage
#else
  :: noted != 0 && noted == seen_lineage && ours == seen_session && content >= seen_write
#endif
#ifdef BUG_A_VERDICT_LASTS
  :: noted != 0 && replaced == seen_lineage
#else
  :: noted != 0 && replaced == seen_lineage && seen_write <= replaced_write
#endif
  :: else ->
    if
#ifdef BUG_TAKE_ANY_DISK
    :: true ->
#else
    :: content == seen_latest ->
#endif
      atomic { drawn++; noted = drawn; replaced = seen_lineage; replaced_write = seen_write }
    :: else -> goto start
    fi
  fi;
  if
  :: goto start
  :: atomic {
#ifdef BUG_ATTACH_AFTER_A_LATER_WRITE
      session == seen_session ->
#else
      session == seen_session && last_write == seen_write ->
#endif
      assert(content == latest);
      sessions++; session = sessions; ours = sessions; lineage = noted
    }
  fi;
  do
  :: atomic { session == ours && last_write < WRITES -> last_write++; latest = last_write; content = latest }
  :: atomic {
      old_noted == 0 ->
      old_content = content; old_ours = ours; old_noted = noted;
      old_replaced = replaced; old_replaced_write = replaced_write
    }
  :: goto start
  od;
end:
  skip
}
