# Long uploads

## The problem

Traefik gives a request's body 60 s by default. A model tester put such a proxy before the store, on a link of 8 Mbit/s, and protected 150 MB. Nothing had shipped after 420 s and 400 MB. At 16 Mbit/s it passed.

A node that has not measured its link sends about 100 MB at once. Those uploads share the link, so all were cut together, and all began again together. The pacing learns only from uploads that arrive, so it never learned.

## Options

| Option | Verdict |
| --- | --- |
| Begin by assuming a slower link | Every fast site pays at each start, and a link that turns slow later still sticks |
| After a cut, send one pack at a time | A pack of 64 MiB takes 67 s on that link even alone |
| Drop the packs, and reduce their writes again into smaller ones | It reaches 1 MiB, and not 5. But a mirror, a hollowed pack and a rebuilt one have no writes to reduce again |
| Always upload in parts | Two more requests and round trips for each pack, and an MD5 of every byte. The parts would still share the link, and be cut together |
| **After a cut, bound the bytes under way, and send in parts what is over that bound** | Built, in the client, so it covers every writer |

## The rule

A cut is an upload that the other end has failed after more than 10 s. The window then closes, so that one upload of at most 5 MiB goes alone. Each that arrives shows the link's rate, and the window becomes what that carries in a third of the time that was allowed.
On a fast link the first part therefore opens it wide again, and an accident costs one object in parts. The window took the place of the fixed bound on bytes, which was held across retries, and is taken for each attempt.

| Thought | Why not |
| --- | --- |
| Count our own time-outs as cuts | In an outage that drops packets, uploads would then queue behind one that waits 84 s to give up |
| Count quick failures too | Stores reset connections at random. A limit of 3 s learned from one would throttle a link that is merely full |
| Remember the limit for good | One accident would change a thin link's pacing until a restart. Forgetting it after an hour costs a real limit at most one cut an hour |

An upload in parts carries the same digests and signature as a plain one, and MinIO verifies it in place. One that fails is aborted. Those of a process that died are aborted after a day, by the next that uploads in parts.

## Result

The tester's case passed, in 156 s, but with no upload cut, so it shows nothing: on a busy machine its first batches were small. So it now has 60 MB and a limit of 12 s. One run each:

| | Sent | Cut | Shipped |
| --- | --- | --- | --- |
| Before | 148 MB | 12 | Nothing of the first pack, after 161 s |
| After | 72 MB | 1 | All, after 78 s |

In the simulated link of `UploadWindow.*`, three nodes' uploads are each cut once, and the rest takes under 5% more than the link needs.

## Our own patience

The short run of `bench.night` failed once, beside random stalls: its backlog had not drained after 176 s. The store had taken 39 MB in 210 s, on a link of 0.5 MB/s, and ten uploads had timed out for good.
A pack of 1 MB fits in the socket's buffers, so nothing is seen to move once it is there. It was allowed 14 s for that, as if it had the link to itself, and it shared it with a dozen others. Each repeat then cost the link the pack again.

Now the time follows all the bytes that the node has under way, with the same upper bound. Two runs of each, side by side on a busy machine:

| | Host bytes for each uploaded byte, of at most 4 | The run took |
| --- | --- | --- |
| Before | 2.87, 2.63 | 156, 176 s |
| After | 3.29, 3.66 | 143, 136 s |

It still does not count other nodes' uploads, or those that begin later. We did not narrow the window after a slow upload: on a long, fast link that needs many connections, it would shrink for ever.

## What is left

The first minute is lost. A limit of under 10 s is not learned, and a node whose share of the link cannot carry 5 MiB within the limit still sticks. Downloads are not bounded in this way.
