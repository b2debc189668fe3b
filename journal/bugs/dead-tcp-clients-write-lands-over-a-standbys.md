# A dead TCP client's write lands over a standby's

**Found by** a model tester of [the first fix](dead-clients-write-lands-over-a-later-one.md). 0.2.0 has it too. **State:** fixed.

## How it showed

The active client was cut off and killed. A standby that had connected earlier wrote and flushed. When the link healed, the dead client's kernel sent its writes again, and they landed on top, in 3 rounds of 3.

## Cause

The first fix asked for proof of life after a newcomer, or after a wait for memory. It guessed at the ways in which a request can grow old, and missed the network and a paused splitter.

## Options

| Option | |
| --- | --- |
| A proof whenever another client has written | Every write of a client with several connections would wait for a delayed acknowledgement, up to 40 ms |
| A proof only where two changes overlap | A dead client's write to a block that the standby has only read is as harmful |
| **A proof if another client wrote over 0.1 s after this one was last known alive** | TCP's count of acknowledged bytes keeps a busy connection known alive for nothing |

The rule no longer asks why a request is old, so the one about memory is gone.

## Tests

`test_writes_that_are_still_on_their_way[standby]`.

## Cost

With several TCP connections to one export, one that has been quiet for 0.1 s while another wrote waits up to 40 ms with its next write. A standby that takes over within 0.1 s of the death is not protected.
