# What idle logs cost

## The problem

An idle node among 12, with 2,000 groups and 24,000 volumes, [took 21% of a core](work-for-each-node.md). The goal is 5%.

## The profile

Three nodes with 250 groups of 12 volumes, which is half of that for each node, were sampled for 15 s. The build had assertions, and the machine was busy. No function of ours had over 4%.

| Part | Share |
| --- | --- |
| Looking over all logs: `Supervisor`, `LogNotes`, and walking and comparing in their maps | About 22% |
| The kernel, mostly waking and sockets | 17% |
| The thread for HTTP, to etcd and the store | 10% |
| Each volume's two heartbeats and one record a second, and its poll every two | Most of the rest, spread thinly |

`LogNotes` asked of every log, 50 times a second, whether it had news. `Supervisor` reviewed 5,000 logs a second, and looked each one's nodes up by name several times.

## The change

| | Now |
| --- | --- |
| `LogNotes` | It looks only after a log has committed a change or begun an epoch, or a reader waits for a note |
| `Supervisor` | It reviews a log as often as before while a record waits, or the log is halted or has lost its leader. It reviews the others at 1,000 a second, and at least every 400 ms. A lost node still has all reviewed at once |

With up to 20 logs on a node, every review is as before. With more, a copy that is slow or lossy can be left up to 400 ms later, if the log is idle or it is a follower that notices. Few tests have so many logs.

Old and new ran side by side, once, and were read three times for 15 s:

| | Before | After |
| --- | --- | --- |
| A node, % of a core | 11.6 to 13.2 | 9.9 to 11.6 |
| Those scans' share of the profile | 22% | 11% |

That is about 15% less. The two were not measured apart. In the first profile, the functions of `LogNotes` had about 5% and those of `Supervisor` about 7%, without the maps that they share. The full estate was not run again, so **the goal is still missed**.

## What would meet it

The rest grows with the volumes, and no tuning of a flat profile gives a factor of three.

| Option | Why not now |
| --- | --- |
| Slower heartbeats and records | Their pace bounds how soon a loss or a dead host is known, and how much of a silence stays unproven |
| One heartbeat, record and poll for all of a host's volumes in a group | It would divide that part by six here. But sessions, vouches and the proof of a silent host all go by volume, so it needs a new record, and the models first |
