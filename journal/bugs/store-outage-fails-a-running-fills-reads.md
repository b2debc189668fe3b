# A passing failure failed a served moment's reads

Found by a model tester of the clients.

## How it showed

An application on `serve` or `--fill` got I/O errors in three ways: in an outage of the store, while one node's keys for the store were old, and after a NAT had forgotten the connections to the store.

## Cause

A read gave up when the store's client did. A reader kept to the node that answered pings first, whatever else it failed at. And each retry after a stall took another dead connection from the pool.

## Options

| Option | |
| --- | --- |
| A longer patience | Some outage is longer |
| **A read of `serve` waits for as long as the failure is a passing one** | As a write to a live volume does. A drill or a search still fails, since nobody's application runs on it |
| Have the node call the store's refusal an outage | With all keys wrong, a restore would wait, and exit with the wrong code |
| **After a failure or a refusal, ping that node later than the others** | If it is chosen again all the same, no other was to be had, and a refusal is final |
| Close the whole pool after a stall | One slow object would cost every request a handshake |
| **A retry after a stall makes a new connection** | Each dead one costs one stall |

## Test and cost

`Served.AReadWaitsOutAnOutageOfTheStore`, `ClusterClient.TurnsFromANodeThatAnswersPingsButCannotReadTheStore` and `S3QuirksTest.TriesANewConnectionAfterAStall`. A real refusal takes a second or two longer to report.
