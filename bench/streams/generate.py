"""Seeded data for the workloads. Row text is real: distinct lines of this machine's changelogs and manuals.

    generate.py corpus OUT | csv CORPUS NIGHT1 NIGHT2 | tar NIGHT1 NIGHT2 DIR
    generate.py rows CORPUS COUNT | sql CORPUS COUNT CLIENT | sqlite CORPUS DATABASE
    generate.py leveldb CORPUS DATABASE | pairs CORPUS | redis CORPUS | log CORPUS  (endless)

SEED in the environment changes all of it. With TEXT, the corpus comes from the files in that folder.
"""

import glob
import gzip
import io
import itertools
import json
import os
import random
import re
import sqlite3
import string
import sys
import tarfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

STATUSES = ["CREATED", "PICKED_UP", "IN_TRANSIT", "AT_DEPOT", "OUT_FOR_DELIVERY", "DELIVERED", "EXCEPTION"]
PASSAGE = 16  # lines that stay together
SEED = int(os.environ.get("SEED", 1))
rng = random.Random(SEED)
below = rng.randrange


def stamp(seconds: int) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_700_000_000 + seconds))


def unrepeated_lines(corpus_path: str) -> Iterator[str]:
    """The corpus again and again, in shuffled passages. Each pass has its own alphabet, so no line recurs."""
    lines = Path(corpus_path).read_text().split("\n")
    starts = list(range(0, len(lines), PASSAGE))
    while True:
        letters = "".join(rng.sample(string.ascii_lowercase, 26))
        alphabet = str.maketrans(string.ascii_letters, letters + letters.upper())
        rng.shuffle(starts)
        for start in starts:
            yield from "\n".join(lines[start : start + PASSAGE]).translate(alphabet).split("\n")


def text_from(corpus_path: str) -> Callable[[int], str]:
    """Returns a function that gives the next so many lines."""
    lines = unrepeated_lines(corpus_path)
    return lambda count: " ".join(itertools.islice(lines, count))


def corpus(out_path: str) -> None:
    seen, size = set(), 0
    paths = glob.glob("/usr/share/doc/*/*.gz") + glob.glob("/usr/share/man/man*/*.gz")
    if "TEXT" in os.environ:
        paths = glob.glob(os.environ["TEXT"] + "/**", recursive=True)
    with open(out_path, "w") as out:
        for path in sorted(paths):
            if os.path.islink(path) or not os.path.isfile(path) or size > 100e6:
                continue
            content = gzip.open(path).read() if path.endswith(".gz") else Path(path).read_bytes()
            for line in content.decode("ascii", "ignore").split("\n"):
                if 40 <= len(line) <= 120 and line not in seen:
                    seen.add(line)
                    size += out.write(" ".join(re.sub(r"""[\\'"\x00-\x1f]""", " ", line).split()) + "\n")


def csv(corpus_path: str, night1: str, night2: str) -> None:
    """On the second night 0.5% of the rows are changed and 0.5% inserted, evenly scattered."""
    text = text_from(corpus_path)

    def row(key: int) -> str:
        return (
            f"{key},TR{below(10**10):010d},{int(50000 * rng.random() ** 3)},{stamp(key * 7 + below(600))},"
            f"DEPOT-{below(120):03d},DEPOT-{below(120):03d},{rng.choice(STATUSES)},"
            f'{below(90000) / 100},{below(500000) / 100},"{text(1)}"\n'
        )

    with open(night1, "w") as first, open(night2, "w") as second:
        for key in range(1_400_000):
            line, chance = row(key), rng.random()
            first.write(line)
            second.write(row(key) if chance < 0.005 else line + row(key) if chance < 0.01 else line)


def tar(night1: str, night2: str, top: str) -> None:
    """On the second night 1% of the files have lines inserted in the middle."""
    with (
        tarfile.open(night1, "w", format=tarfile.GNU_FORMAT) as first,
        tarfile.open(night2, "w", format=tarfile.GNU_FORMAT) as second,
    ):
        for path in sorted(glob.glob(top + "/**", recursive=True)):
            if not os.path.isfile(path) or os.path.islink(path):
                continue
            info, data = first.gettarinfo(path), Path(path).read_bytes()
            first.addfile(info, io.BytesIO(data))
            if rng.random() < 0.01 and info.isreg():
                middle = len(data) // 2
                data = data[:middle] + b"revised %d\n" % below(10**9) * rng.randint(1, 60) + data[middle:]
                info.size, info.mtime = len(data), info.mtime + 86400
            second.addfile(info, io.BytesIO(data))


def rows(corpus_path: str, count: str) -> None:
    text = text_from(corpus_path)
    for key in range(1, int(count) + 1):
        print(
            key,
            below(50000),
            rng.choice(STATUSES),
            stamp(key * 7),
            text(1),
            text(rng.randint(2, 14)),
            sep="\t",
        )


def sql(corpus_path: str, count: str, client: str) -> None:
    """Skewed keys, with the hot rows scattered over the table."""
    text, size = text_from(corpus_path), int(count)
    rng.seed(int(client) + 1000 * (SEED - 1))
    for _ in range(2_000_000):
        key, chance = int(size * rng.random() ** 4) * 7919 % size + 1, rng.random()
        end = f"updated=NOW() WHERE id={key};"
        if chance < 0.5:
            print(f"UPDATE t SET status='{rng.choice(STATUSES)}',{end}")
        elif chance < 0.8:
            print(f"UPDATE t SET body=RIGHT(CONCAT(body,' {text(1)}'),2000),{end}")
        elif chance < 0.9:
            print(f"UPDATE t SET body='{text(rng.randint(2, 14))}',{end}")
        else:
            values = f"NULL,{below(50000)},'CREATED',NOW(),'{text(1)}','{text(rng.randint(2, 14))}'"
            print(f"INSERT INTO t VALUES({values});")


def sqlite(corpus_path: str, path: str) -> None:
    text, database = text_from(corpus_path), sqlite3.connect(path)
    database.executescript(
        "PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL;"
        "CREATE TABLE t(id INTEGER PRIMARY KEY, customer, status, body);"
        " CREATE INDEX c ON t(customer, status)"
    )
    for key in range(1, 60_000):
        database.execute(
            "INSERT INTO t VALUES(?, ?, 'CREATED', ?)", (key, below(50000), text(rng.randint(1, 8)))
        )
        database.execute("UPDATE t SET status=? WHERE id=?", (rng.choice(STATUSES), below(key) + 1))
        if key % 5 == 0:
            database.commit()
    database.close()


def documents(corpus_path: str, most_keys: int) -> Iterator[tuple[str, str]]:
    """Keys and JSON values. Until there are so many keys, half are new. Recent keys are replaced most."""
    text, keys = text_from(corpus_path), list[str]()
    for serial in itertools.count():
        if not keys or (len(keys) < most_keys and rng.random() < 0.5):
            keys.append(key := f"order:{rng.getrandbits(48):012x}")
        else:
            key = keys[-1 - int(len(keys) * rng.random() ** 3)]
        value = {
            "id": f"{rng.getrandbits(128):032x}",
            "customer": int(50000 * rng.random() ** 3),
            "status": rng.choice(STATUSES),
            "updated": stamp(serial // 50),
            "note": text(rng.randint(2, 14)),
        }
        yield key, json.dumps(value)


def leveldb(corpus_path: str, path: str) -> None:
    import plyvel

    database = plyvel.DB(path, create_if_missing=True)
    for serial, (key, value) in enumerate(documents(corpus_path, 10**9)):
        database.put(key.encode(), value.encode(), sync=serial % 100 == 0)


def pairs(corpus_path: str) -> None:
    """For RocksDB's `ldb load`."""
    for key, value in documents(corpus_path, 10**9):
        print(key, "==>", value.replace("==>", "=>"))


def redis(corpus_path: str) -> None:
    """For `redis-cli --pipe`, at 10,000 commands a second."""
    for serial, (key, value) in enumerate(documents(corpus_path, 150_000)):
        sys.stdout.write(f"*3\r\n$3\r\nSET\r\n${len(key)}\r\n{key}\r\n${len(value)}\r\n{value}\r\n")
        if serial % 1000 == 0:
            time.sleep(0.1)


def log(corpus_path: str) -> None:
    """A service's log, with a line of JSON for each request."""
    text = text_from(corpus_path)
    for serial in itertools.count():
        line = {
            "time": f"{stamp(serial // 50)}.{serial % 50 * 20 + below(20):03d}",
            "level": rng.choices(["info", "warning", "error"], [90, 8, 2])[0],
            "request": f"{rng.getrandbits(64):016x}",
            "path": f"/v1/{rng.choice(STATUSES).lower()}/{int(50000 * rng.random() ** 3)}",
            "ms": int(rng.expovariate(1 / 40)),
            "message": text(rng.randint(1, 3)),
        }
        print(json.dumps(line))


if __name__ == "__main__":
    generators: list[Callable[..., None]] = [corpus, csv, tar, rows, sql, sqlite]
    generators += [leveldb, pairs, redis, log]
    commands = {generator.__name__: generator for generator in generators}
    if len(sys.argv) < 3 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    rng.seed(f"{SEED} {sys.argv[1]}")  # Or two programs would write the same rows.
    commands[sys.argv[1]](*sys.argv[2:])
