# A replacement whose disk is refused leaves no splitter

Found by a model tester.

## How it showed

A volume with no client was given another file with `protect --replace`. That copy lacked one write. The new splitter took over, and the old one exited with 0. The new one printed `"exports": []`, which is all that the unit's `ExecReload` looks for. Then it refused the disk as stale, said "Nothing was changed", and exited with 2. Nobody served the volume.

By reading, the reload counts as a success, and `RestartPreventExitStatus=2` keeps the unit down. Beside other volumes the new splitter would stay, and only this one would be lost to its application.

A copy that equals `latest` is taken, and served.

## Cause

By reading: `Takeover::put_off_added_primaries` (`host/service/taking.cc`) treats a served volume that gets another primary as an added one. It is started only after the verdict, so its disk is judged when the old splitter has already gone.

## Fix

The successor judges such a disk before it asks for the clients, with the start's own code and a blank note (`host/service/moved_primary.cc`). The cost is that a disk which passes is read twice, and the reload lasts for the first reading.
Starting the volume before the verdict was no option, since every other volume's clients would wait for the whole comparison.

A disk is still refused only afterwards if `--from` speaks of it, or if a client connects, writes and leaves during the first comparison.

## Tests

`test_a_stale_disk_is_refused_while_the_old_splitter_still_serves`.
The first case is `tests/known_issues/fixed/refused-replacement-leaves-no-splitter.py`.
