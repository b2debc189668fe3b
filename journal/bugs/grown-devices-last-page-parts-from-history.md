# The rest of a grown device's last page changed by itself

Found by a model tester of the clients.

## How it showed

A device whose size was no multiple of 4 KiB was grown over old data, and resized. The export and history had zeros in the rest of its old last page. After a restart, about 3,570 of those bytes had changed.

## Cause

The kernel had cached that page with zeros beyond the old end, and keeps it when the device grows. The splitter read the added room through that cache.

## Options

| Option | |
| --- | --- |
| Write zeros there | It would destroy data that a resize promises to keep |
| Write the disk's bytes into the cache | The device would count a write, which looks like another program's |
| **Sync, drop the page, and check it against a direct read** | Built. A client may dirty the page again in between, so it tries 20 times, and then refuses the resize |

It costs a resize two reads of up to 2 MiB, which is the largest unit of the cache.

`test_a_resize_sees_what_lies_behind_a_devices_last_page` shows it.
