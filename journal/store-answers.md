# What an answer of the store means

## The problem

MinIO keeps its own checksums, and answers 503 for a read that touches a rotten block. The S3 client could already [tell that from an outage](bugs/rotten-object-is-never-healed.md), but its error kept the code "unavailable", and only the collector's
wrapper of the store turned it into damage. Leaders, comparisons, restores and `serve` waited for ever. Model testers showed six bugs that were this one.

## Options

| Option | Verdict |
| --- | --- |
| Wrap the store for each other reader too | The next reader forgets it, and the error's type does not survive a call to another node |
| A new error code | About 80 places ask whether an error is damage, and each would need both codes |
| **The client throws the refusal with the code for damage** | Chosen. The wrapper goes, and so does a second, weaker proof in the restore's store |

| Answer | How a reader sees it |
| --- | --- |
| Sound, or wrong bytes | The bytes, which it decrypts and so checks |
| Absent | Nothing. Only `NoSuchKey` says so |
| Refused | `ObjectRefused`, which is damage. It is never absence, and nothing is deleted for it |
| Not known yet | Any other error. It counts neither as seen nor as lost |

`clients/s3/s3_reading.cc` decides, and `look_for()` gives the same four answers to whoever only asks whether an object is there.
One reader overrules it: a search for catalogues asks for keys that may never have existed, so there a refusal stays "not known" unless something else shows that version.

## A stronger proof

A wrong verdict now fails a served read, where before it only began a needless check. The old proof was that a key beside the object gets 404 twelve times, while the object fails. Two kinds of outage pass that:

| Outage | Change |
| --- | --- |
| The store knows its keys but cannot reach their data, or the key that encrypts them | It must also send one of up to eight objects that it has sent to this process before |
| One of several parts of the store is down, and the key beside lies in another | Each round asks for another key. With one part in four down, the proof still passes 3% of the time, by calculation |

In exchange the status no longer matters: 403 or 400 for one object is judged like 503.

## Wrong guesses

- We first ran the proof after any failure, with the old probe. A proxy's page with status 200 then passed for the store's answer about the key beside. An existing test caught it.
- 0.4.0 held that a version beside a refused one "would heal nothing", because readers stop at the first. It was simpler to let readers pass over it.

## Cost

A process's first read of a refused object takes the client's whole patience, 20 s. That also holds for a healed pack while its refused version is in the bucket. Later reads skip the wait for an hour. Before, any read of a sound part of that object brought it back.
A fault that hits single keys for over 20 s, while their neighbours and other objects answer, now fails a restore with 6 where it used to wait. [Reads of `serve` and of a volume in a fill wait](bugs/outage-of-part-of-the-store-fails-live-reads.md).
