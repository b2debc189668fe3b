# Protocols as coroutines on a runtime that can be swapped

## The problem

A seeded simulator has to run the real protocol code. The first design asked for state machines: a message in,
messages out. Failover alone has four rounds of calls, each with timeouts and partial answers, and shipping and
collection have more. Written as explicit states, each round is a struct, a timer and a case for every late reply.

## Options

None of these was measured against another. They were weighed by reasoning, before any code.

| Option | For | Against |
| --- | --- | --- |
| Explicit state machines | Nothing hidden | The glue between the machines is real code too, and would stay outside the simulator |
| `asio::awaitable` | A library | Cancellation is a request that the coroutine must honour, so "kill this node" cannot be instant. Every header pulls in Asio |
| Fibers | Plain blocking code | A stack for each write in flight, and the sanitizers need annotations |
| A small `Task` of our own | Destroying a task cancels it at once, which is exactly a crash | About 400 lines of plumbing that we own |

We took the last. Asio still does the sockets and timers, behind `Runtime` and `Network`. The simulator builds whole
nodes and splitters from the same classes as `varve node`, and kills one by destroying it.

## What followed

- The log's first 39 simulated fault tests ran in 10 s, before any real socket existed. Two failed, on one real bug
  (see [log-recovery.md](log-recovery.md)).
- Work on other threads may use the caller's locals, because cancelling waits for work that has begun. The other
  choice, "capture by value", is a rule that someone will forget, and forgetting it is a use after free that only a
  failover triggers. The price is that cancelling can block the loop for one job.
- GCC 12, Debian 12's compiler, has known bugs with temporaries in `co_await` expressions, so the build uses Clang 19.

## A wrong guess: MessagePack

The codec was first written on msgpack-cxx, then on msgpack-c. Debian's packages of both pull in Boost 1.74, which
conflicts with the Boost 1.81 that has PFR, the field reflection that saves a serialiser for every struct. CBOR through
libcbor has no such dependency, and its streaming decoder let us bound memory by the input's size.
