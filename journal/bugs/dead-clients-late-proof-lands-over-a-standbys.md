# A dead client's late proof lets its write land over a standby's

**Found by** a model tester of [the second fix](dead-tcp-clients-write-lands-over-a-standbys.md). The proof itself caused it, by holding the write back. It was never released. **State:** fixed.

## How it showed

On a slow link a client acknowledged the proof of life, and was killed. A standby wrote the same block. The acknowledgement then arrived, and the dead client's write landed on top, in 6 rounds of 6.

## Cause

The proof was dated from its arrival. It shows life only at the time when its bytes were sent. We had seen the window while writing it, and sized it by our own poll of 20 ms, forgetting the network.

## Options

| Option | |
| --- | --- |
| Hold the other clients' changes while a proof is out | A client behind a cut link would stop its standby for good |
| Ask again until no other client has acted meanwhile | Two busy connections of one client, on a link of over 0.1 s, would never end |
| **Send the magic number byte by byte, and ask again while bytes are left** | A client that answers four times in turn beside another writer is alive beside it |

## Tests

`test_a_proof_of_life_that_comes_after_the_death` holds the acknowledgement back on a TUN device.

## Cost

Up to four round trips for a write, on long links with several busy connections. A client that dies just after its fourth answer, beside another that has been writing all along, is not caught.
