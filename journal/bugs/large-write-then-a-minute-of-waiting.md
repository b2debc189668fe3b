# A large write, and then a minute of waiting

Found by a model in the first check of 0.2.0.

## How it showed

A leader was paused while a write of 20 MiB was on its way to it. The group failed over, and the write was answered in a second. The client's next request waited 56 s.

## The cause

A write of over 4,200 KiB is not copied: the link keeps the client's own buffer until it has left. The link to the paused node kept it until that link was closed as unused, and a buffer counts against its client for as long as anyone has it.

## The fix

| Option | Verdict |
| --- | --- |
| Copy every large write | Doubles the memory of the largest writes, when nothing has failed |
| Close a path that is left with unsent frames | Every volume of the host shares it. On a slow link, one that gave up would undo the progress of all |
| Drop the frame | Half of it may have left, so the link would be of no use either |
| When a channel ends, its links copy what they still share | Built |

The frame is handed to the link by another thread, which may come after the channel's end. That thread therefore looks again when it is done.

## Tests

`test_a_paused_node_keeps_no_buffer_of_a_client[leader]`.

## Cost

One copy, on the loop, of what such a link has not sent. It is freed when the link drains, is replaced, or is closed as unused.
