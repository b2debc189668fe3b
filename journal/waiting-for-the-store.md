# A restore waits for the store

## The problem

A model tester had the store answer `503 SlowDown` for a minute. A restore gave up after 20 s, and with `--onto` began again from nothing. The manual said that restores wait.

## Options

| Option | |
| --- | --- |
| More patience in the S3 client | Every mistyped address would take as long to fail, and a node's own loops rely on calls that end |
| Begin the restore again, as a fill does | Loses the work of `--onto`, `diff` and `check` |
| A window that halves on each 503 | Not needed. A failed call keeps its slot, and retries share a budget of 20 a second and one for each success. So a reader's requests are at most twice what the store grants, and 20 more. That is by reading, and by `AnOutageDrawsFewRetries` |
| A layer under the readers, which asks again while any read was answered within the last hour | Built: `history/patient_store.h` |

A store that has never answered still fails after 20 s, with exit code 3. So does one object that the store refuses while it serves others.
Through the cluster that refusal looks like an outage, so the layer asks for a key beside it, and gives up after three rounds. It does not wait for a cluster in which no node answers, since `--from-store` is the way on.

`serve`, `mount` and `bisect` are as they were. A collection or a check that runs in the cluster still fails with the store, and is tried again later.
