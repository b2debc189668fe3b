# The default export becomes another volume

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

QEMU used a host's only volume without naming it. A second was added. Later the splitter restarted while the first one's primary was missing, so the second was the only export. QEMU reconnected to it by itself, and overwrote it.

## Cause

A lone export was also served under the empty name, as a convenience that the manual never mentioned.

## Fix

There is no default export. Offering it only where one volume was *named* would still hand the client another disk once that list is edited.

## Tests

`test_a_client_must_name_its_export_even_if_there_is_only_one`.

## Cost

A client that named no export is refused, and told what names look like.
