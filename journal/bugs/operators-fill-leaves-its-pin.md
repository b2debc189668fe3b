# An operator's fill left its pin behind

Found by the model that made fills pin their moments.

## How it showed

A fill that an operator ran ended with a warning, and its bookmark `fill-ID` stayed pinned until an administrator noticed.

## Cause

The fill unpinned it as a person would, and [only an administrator may](operator-deletes-bookmarks.md).

## Options

| Option | Verdict |
| --- | --- |
| Let operators unpin names that begin with `fill-` | One could release another's stopped fill, whose moment then expires |
| Record who made each bookmark | A new stored field, and a fill may go on under another name |
| **Name the bookmark by a hash of a secret in the fill's plan, and release it for that secret** | Built (`protocol/fill_messages.h`) |

## Test and cost

`test_its_moment_stays_pinned_until_it_ends` now ends the fill as an operator. The end of a fill is no longer in the audit log. An abandoned fill still needs an administrator.
