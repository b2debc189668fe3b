# Every feature, small and large

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

`-m bench.features --runs 1`, with 0.4.0 on three nodes and all files in memory. Each answer is checked: images and reads byte for byte, lists against what was built, and changes by asking again.
**The machine was very busy**, with a load of 200 to 400 on 32 cores, and each figure is of one run. Most steps wait for the slow store, not for cores. But those that move much data, and those under half a second, are up to several times slower than on an idle machine.

The large run left out the mirror, and was stopped during its last fill, so its later steps are not timed.

`--seed` draws the estate's figures and its data. The small estate has seven groups. The large one has 213 groups, most with a few volumes, and 100 certificates. Among its groups are:

| Group | Has |
| --- | --- |
| `wide` | 709 volumes |
| `marks` | 459 bookmarks |
| `long` | 1 GiB after 200,000 unevenly scattered writes |
| `sparse` | 55 TB that hold 64 MiB |
| `files` | An ext4 with 23,000 files of 4 KiB |

## Asking and checking

| Seconds | Small | Large |
| --- | --- | --- |
| The slowest of `status`, `report`, `audit`, `plan`, `token`, `export`, `node list`, `host list`, `etcd list`, `group list`, `group show`, `volume list`, `bookmark list`, `credentials list`, and `upgrade` with nothing to do | 0.3 | 0.5 |
| `doctor`; `wait --protected`; `wait --shipped` | 1.1; 1.2; 2.3 | 1.2; 0.7; 3.5 |
| From the store alone: `group list`; `bookmark list` | 1.9; 0.9 | 6.3; 0.5 |
| On `long`: `history`; `diff` over all of it; `bisect`; `drill` | 0.4; 0.5; 1.8; 0.9 | 0.6; 4.2; 10; 1.3 |
| `verify`: `long`; `wide`; `sparse` | 1.0; 0.6; 1.3 | 5.1; 11; 1.4 |
| `check`; `check long --read-data`; `gc` | 3.9; 2.7; 4.2 | 9.4; 7.4; 13 |
| The slowest of `GET /metrics`, `GET status`, `GET hosts`, `GET trend`, `GET audit`, `GET session`, `GET groups/G` and `GET groups/G/bookmarks` | 0.2 | 0.5 |
| On `long`: `GET groups/G/activity`; `GET groups/G/point`; `GET groups/G/images/VOLUME` | 0.4; 0.5; 0.4 | 0.6; 1.1; 21 |
| The console's slowest page | 1.3 | 1.9 |

## Recovering

| Seconds | Small | Large |
| --- | --- | --- |
| `restore`: `long`; `wide`; `sparse` | 0.8; 0.6; 1.5 | 4.4; 1.2; 1.1 |
| The same from the store alone | 1.1; 0.9; 2.2 | 4.7; 1.8; 1.9 |
| The same with `--onto` disks that differ by one write | 0.7; 0.6; 0.9 | 3.0; 2.8; 1.0 |
| `restore long@position:N`; from the store alone | 1.4; 1.8 | 4.7; 5.4 |
| `restore --all`; from the store alone | 2.0; 4.6 | 11; 18 |
| `serve`, to the first read: `long`; `wide`; `sparse` | 0.2; 0.2; 0.2 | 0.5; 0.4; 0.2 |
| `mount` of `files`, and reading one file; every file | 0.6; 0.6 | 0.6; 6.8 |
| `rollback` of one write: `long`; `wide`; `sparse` | 9.4; 7.0; 6.3 | 8.1; 30; 8.8 |
| `protect --from`, to the first read: `long`; `wide`; `sparse` | 0.4; 0.4; 0.5 | 2.2; 19; 0.9 |
| From then until it is checked | 1.0; 1.1; 0.8 | 2.2; 19; 11 |
| The same with `--fill`, to the first read | 0.4; 0.4; 0.3 | 1.6; 8.6; 1.1 |
| From then until it is filled | 1.1; 2.0; 0.9 | 7.8; -; 11 |

## A second site

| Seconds | Small | Large |
| --- | --- | --- |
| `standby --all --once`: from nothing; after one write | 3.3; 2.0 | 20; 7.2 |
| `standby --status`; `--release` | 0.2; 0.1 | 0.3; 0.3 |
| `mirror --once`: from nothing; after one write | 29; 15 | not timed |
| `adopt` | 7.4 | not timed |
| `recover` of `long` and `wide` from a standby; with `--test` | 3.2; 1.7 | not timed |

On another estate, of 200 groups with 64 KiB each, `mirror --once` takes 77 s from nothing, and 24 s with nothing new.

## Changing

| Seconds | Small | Large |
| --- | --- | --- |
| The slowest of `group create`, `group set`, `group move`, `bookmark create` (frozen too), `bookmark pin`, `bookmark unpin`, `bookmark delete`, `volume resize`, `volume retire`, `volume move`, `enrol`, `credentials renew`, `credentials revoke` and `node add` | 0.5 | not timed |
| `apply` that changes every group | 0.4 | 0.6 |
| `protect` until protected: `wide`; `sparse`; and `--replace` of `wide` | 1.2; 1.5; 0.3 | 2.8; 1.6; 3.0 |
| `bypass` of `wide`: to the first write; from the nodes' start until protected | 2.1; 1.8 | not timed |
| `cluster create` of 3 or 72 nodes; `upkeep` until ready | 0.1; 0.6 | not timed |
| `node drain`; `node remove`; `group delete` | 4.5; 4.2; 2.3 | not timed |

## Not in this benchmark

| | Needs |
| --- | --- |
| `attach` | A kernel with NBD |
| `etcd add`, `etcd remove`, `node prepare` | A new member, or a second release |
| `give-up`, `group accept-loss`, `rescue`, `volume dismiss` | A lost host, a lost record, or an alert |
| `vm protect`, `vm release` | A libvirt guest |
| `host setup`, `host teardown` | systemd |
| `volume add`, `volume remove`, `invite`, `join`, `job list`, `job show`, `job wait`, `job cancel`, `webhook set`, `webhook show`, `webhook test`, `webhook remove` | A step in the benchmark. They are newer than its last run |
| `POST groups`, `PATCH groups/G`, `DELETE groups/G`, `POST groups/G/bookmarks`, `PATCH groups/G/bookmarks/NAME`, `DELETE groups/G/bookmarks/NAME`, `POST groups/G/rollback`, `POST invitations`, `GET jobs`, `GET jobs/ID` | The same |

[The journal](../every-feature.md) has the figures of earlier releases.
