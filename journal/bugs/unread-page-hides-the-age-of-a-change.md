# An unread page hid the age of a change

The simulator found it, in one of 70,000 seeds: 33293 at `60873e5f`.

## How it showed

Another machine wrote a primary and left no trace. Then the primary could not be read for a while. When it could, the splitter found the write in a known page, and opened a gap.
But the gap began at the last checkpoint. The moments between the write and that checkpoint lacked the write, and were neither refused nor suspect.

## Cause

A checkpoint skips the known pages that it cannot read, and still counts as a clean check. A difference was dated by the last checkpoint, whether or not that had seen the page.

## Options

| | Why not, or why |
| --- | --- |
| Count no check as clean that has missed a page | One bad sector would make every later finding take back a minute of points, and the log allows no more than that minute |
| Keep the time of each page's last read, and call the moments since suspect | The log limits that to a minute too, and a sector can be bad for longer |
| **If the check before missed a page, ask for a comparison** | Built. The copy forestalls it, so all since the last comparison is suspect, as for any other change of unknown age |

## Test and cost

`BadSector.DoesNotHideHowOldAnOutsideWriteIs` fails without the fix. Nothing more is refused. An outside write that is found in a known page, while another such page is unreadable, now marks more moments as suspect than it must.
