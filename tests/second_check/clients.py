"""The applications: several NBD connections to each export, each with a few requests in flight. All is
recorded."""

import ctypes
import gzip
import multiprocessing
import os
import pickle
import random
import socket
import threading
import time
import zlib

import lz4.frame
import nbd

from judge import SECTOR, Op, sums

MiB = 1 << 20


def _library(name, function, source, *more):
    out = ctypes.create_string_buffer(len(source) * 2 + 1024)
    call = getattr(ctypes.CDLL(name), function)
    if function == "ZSTD_compress":
        call.restype = ctypes.c_size_t
        return out[: call(out, ctypes.c_size_t(len(out)), source, ctypes.c_size_t(len(source)), *more)]
    size = ctypes.c_size_t(len(out))
    call(source, ctypes.c_size_t(len(source)), out, ctypes.byref(size))
    return out[: size.value]


def corpus(seed):
    draw = random.Random(seed)
    words = ["".join(draw.choices("etaoinshrdlucmfw", k=draw.randint(2, 9))) for _ in range(3000)]
    return "".join(
        f'{{"id":{draw.getrandbits(40)},"note":"{" ".join(draw.choices(words, k=12))}"}}\n'
        for _ in range(30000)
    ).encode()


class Payloads:
    def __init__(self, draw, text):
        self.draw, self.text, self.recent, self.pages = draw, text, [], {}

    def plain(self, size):
        at = self.draw.randrange(len(self.text))
        return (
            self.text[at : at + size] + self.text * (size // len(self.text) + 1)
            if at + size > len(self.text)
            else self.text[at : at + size]
        )[:size]

    def file(self):
        """A compressed file, which is written in pieces."""
        text, kind = self.plain(self.draw.choice((20_000, 200_000, 1_500_000))), self.draw.randrange(6)

        def blocks(size):
            return (text[at : at + size] for at in range(0, len(text), size))

        if kind == 0:
            data = gzip.compress(text, self.draw.choice((1, 6, 9)))
        elif kind == 1:
            data = b"".join(zlib.compress(block) for block in blocks(30000))
        elif kind == 2:
            data = b"".join(
                _library("libzstd.so.1", "ZSTD_compress", block, 3)
                for block in blocks(self.draw.choice((4096, 65536, 1 << 21)))
            )
        elif kind == 3:
            data = lz4.frame.compress(text, block_linked=False)
        else:
            data = b"".join(
                _library("libsnappy.so.1", "snappy_compress", block) + b"\1" + self.draw.randbytes(4)
                for block in blocks(4096)
            )
        data = bytes(self.draw.choice((0, 0, 37))) + data
        return data + bytes(-len(data) % SECTOR)

    def block(self, first, size):
        """Returns the bytes, and whether no other write has any of their sectors."""
        kind = self.draw.random()
        if size == 8192 and first in self.pages and kind < 0.8:
            page = bytearray(self.pages[first])
            for _ in range(3):
                at = self.draw.randrange(8192 - 16)
                page[at : at + 16] = self.draw.randbytes(16)
            data = bytes(page)
        elif kind < 0.3 and size <= 2 * MiB or kind < 0.05:
            return self.draw.randbytes(size), True
        elif kind < 0.45 and (same := [old for old in self.recent if len(old) >= size]):
            data = self.draw.choice(same)[-size:]
        elif kind < 0.5:
            data = bytes(size // 2) + self.plain(size - size // 2)
        else:
            data = self.plain(size)
        if size == 8192:
            self.pages[first] = data
        if size <= MiB:
            self.recent = (self.recent + [data])[-200:]
        return data, False


class Export:
    """Shared between the recorder and a host's clients."""

    def __init__(self, name, host, size, room, pause, connections=3, largest=MiB, style="mixed", spare=False):
        """STYLE is mixed, bytes (any alignment) or counter. A SPARE volume is added, moved and retired
        during the run."""
        self.name, self.size, self.room, self.pause, self.connections, self.largest = (
            name,
            size,
            room,
            pause,
            connections,
            largest,
        )
        self.group, self.idle, self.dying, self.device, self.style, self.spare = (
            name.split("/")[0],
            0,
            0,
            None,
            style,
            spare,
        )
        self.hold, self.open, self.answered, self.counter = (
            multiprocessing.Value("i", spare),
            multiprocessing.Value("i", 0),
            multiprocessing.Value("q", 0),
            multiprocessing.Value("q", 0),
        )
        self.place, self.listed = multiprocessing.Value("i", int(host[1:])), not spare

    @property
    def host(self):
        return f"h{self.place.value}"


def _requests(draw, payloads, export, sectors, state):
    if not state and draw.random() < 0.03:
        data, at = payloads.file(), 0
        first = draw.randrange(max(1, sectors - len(data) // SECTOR))
        while at < len(data) and first + len(data) // SECTOR <= sectors:
            size = draw.choice((512, 4096, 16384, 65536, 131072))
            state.append(("write", first + at // SECTOR, data[at : at + size], False))
            at += size
    for _ in range(draw.choice((1, 1, 2, 4, 8))):
        if state and draw.random() < 0.6:
            yield state.pop(0)
            continue
        luck = draw.random()
        count = (
            16
            if luck < 0.45
            else (
                draw.randint(1, 64)
                if luck < 0.93
                else (
                    draw.randint(64, 600)
                    if luck < 0.996
                    else draw.choice((export.largest // SECTOR, draw.randint(1, export.largest // SECTOR)))
                )
            )
        )
        count = min(count, sectors)
        reach = draw.choice((256, 256, 4096, sectors))  # most traffic falls on the first 128 KiB or 2 MiB
        first = draw.randrange(max(1, min(reach, sectors - count + 1)))
        first -= first % 16 * (count == 16)
        kind = draw.choices(("write", "read", "trim", "zero", "flush"), (52, 38, 3.5, 3.5, 3))[0]
        yield (
            (kind, first, *payloads.block(first, count * SECTOR))
            if kind == "write"
            else (
                kind,
                first,
                count,
                False,
            )
        )


def _mixed(export, handle, draw, payloads, flying, note, goes_on):
    """Returns True if the client dies: it then hangs up with its requests in flight."""
    sectors, state, opened = handle.get_size() // SECTOR, [], handle.opened
    while goes_on():
        for kind, first, what, unique in list(_requests(draw, payloads, export, sectors, state)):
            count = len(what) // SECTOR if kind == "write" else what
            op = Op(
                kind,
                first,
                count,
                sums(what) if kind == "write" else None,
                0,
                0,
                False,
                together="unique" if unique else None,
                opened=opened,
            )
            buffer = nbd.Buffer(count * SECTOR) if kind == "read" else None

            def done(error, op=op):
                if not op.done:
                    op.done, op.answered, op.error = (
                        time.time_ns(),
                        error.value == 0,
                        os.strerror(error.value) if error.value else "",
                    )
                return 1

            flags = nbd.CMD_FLAG_FUA if draw.random() < 0.05 else 0
            flying.append((op, buffer))
            op.sent = time.time_ns()
            if kind == "write":
                handle.aio_pwrite(what, first * SECTOR, done, flags)
            elif kind == "read":
                handle.aio_pread(buffer, first * SECTOR, done)
            elif kind == "trim":
                handle.aio_trim(count * SECTOR, first * SECTOR, done, flags)
            elif kind == "zero":
                handle.aio_zero(
                    count * SECTOR, first * SECTOR, done, flags | draw.choice((0, nbd.CMD_FLAG_NO_HOLE))
                )
            else:
                handle.aio_flush(done)
        luck = draw.random()  # a few die at once, and many when they have waited a while
        patience = time.monotonic() + (
            0 if luck < export.dying / 15 else draw.uniform(0.3, 3) if luck < export.dying else 1e9
        )
        while handle.aio_in_flight() and time.monotonic() < patience:
            handle.poll(100)
        if handle.aio_in_flight():
            socket.socket(fileno=os.dup(handle.aio_get_fd())).shutdown(socket.SHUT_RDWR)
            for op, _ in flying:
                if not op.done:
                    op.done, op.error = time.time_ns(), "client died"
            return True
        if not all(op.answered for op, _ in flying):
            return False
        export.answered.value = max(
            [export.answered.value] + [op.sent for op, _ in flying if op.kind == "write"]
        )
        _settle(export, flying, note)
        _rest(export, draw, goes_on)


def _rest(export, draw, goes_on):
    """Traffic is uneven: a group has bursts at eight times its pace, and times of rest."""

    def mood():
        return random.Random(f"{export.group} {time.time() // 13}").random()

    time.sleep(draw.expovariate(1 / export.pause) / (8 if mood() > 0.9 else 1))
    while export.idle and goes_on() and mood() < export.idle:
        time.sleep(0.1)


def _one(export, handle, flying, note, op, call):
    op.opened, op.sent = handle.opened, time.time_ns()
    flying.append((op, None))
    try:
        result = call()
    except nbd.Error as error:
        (
            op.done,
            op.error,
        ) = time.time_ns(), (
            "disconnected" if handle.aio_is_dead() or handle.aio_is_closed() else os.strerror(error.errnum)
        )
        raise
    op.done, op.answered = time.time_ns(), True
    flying.clear()
    export.answered.value = op.sent
    if op.kind != "read":
        note(export.name, op)
    return result


def _bytes(export, handle, draw, payloads, flying, note, goes_on):
    """The only client of its volume, with requests of any alignment. Its copy of the volume turns them
    into whole sectors for the judge."""

    def read(at, size):
        low, high = at // SECTOR, -(-(at + size) // SECTOR)
        op = Op("read", low, high - low, None, 0, 0, False)
        copy[at : at + size] = _one(export, handle, flying, note, op, lambda: handle.pread(size, at))
        op.sums = sums(copy[low * SECTOR : high * SECTOR])
        note(export.name, op)

    copy = bytearray(handle.get_size())
    read(0, len(copy))
    while goes_on():
        size = draw.choice(
            (1, draw.randint(1, 600), draw.randint(1, 9000), draw.randint(1, 9000), draw.randint(1, 300_000))
        )
        at = draw.choice(
            (
                draw.randrange(30000),
                draw.randrange(len(copy) - size),
                draw.randrange(len(copy) - size),
                len(copy) - size,
            )
        )
        kind, low, high = (
            draw.choices(("write", "read", "trim", "zero"), (60, 26, 7, 7))[0],
            at // SECTOR,
            -(-(at + size) // SECTOR),
        )
        if kind == "read":
            read(at, size)
            continue
        data = (
            bytes(size)
            if kind != "write"
            else payloads.file()[:size].ljust(size)
            if draw.random() < 0.05
            else payloads.block(-1, size)[0]
        )
        copy[at : at + size] = data
        _one(
            export,
            handle,
            flying,
            note,
            Op("write", low, high - low, sums(copy[low * SECTOR : high * SECTOR]), 0, 0, False),
            lambda: handle.pwrite(data, at) if kind == "write" else getattr(handle, kind)(size, at),
        )
        _rest(export, draw, goes_on)


def _counter(export, handle, draw, payloads, flying, note, goes_on):
    """Writes 1, 2, 3 and so on to the first sector, for `bisect`."""
    while goes_on():
        data = str(number := export.counter.value + 1).encode().ljust(SECTOR)
        _one(
            export,
            handle,
            flying,
            note,
            Op("write", 0, 1, sums(data), 0, 0, False, count_to=number),
            lambda: handle.pwrite(data, 0),
        )
        export.counter.value = number
        _rest(export, draw, goes_on)


def _connection(export, folder, seed, text, stop, note):
    draw = random.Random(seed)
    payloads = Payloads(draw, text)
    while not stop.is_set():
        with export.open.get_lock():
            allowed = not export.hold.value
            export.open.value += allowed
        if not allowed:
            time.sleep(0.05)
            continue
        handle, flying = nbd.NBD(), []
        try:
            handle.opened, renew = time.time_ns(), time.monotonic() + draw.uniform(10, 60)
            handle.set_request_structured_replies(draw.random() < 0.7)
            handle.connect_uri(f"nbd+unix:///{export.name}?socket={folder}/{export.host}.sock")

            def goes_on():
                return not stop.is_set() and not export.hold.value and time.monotonic() < renew

            if not {"mixed": _mixed, "bytes": _bytes, "counter": _counter}[export.style](
                export, handle, draw, payloads, flying, note, goes_on
            ):
                handle.shutdown()
        except nbd.Error:
            time.sleep(0.1)
        _settle(export, flying, note)
        del handle
        with export.open.get_lock():
            export.open.value -= 1


def _settle(export, flying, note):
    for op, buffer in flying:
        if not op.done:
            op.done, op.error = time.time_ns(), "disconnected"
        if op.kind == "read" and op.answered:
            op.sums = sums(buffer.to_bytearray())
        note(export.name, op)
    flying.clear()


def run_host(host, exports, folder, seed, text, stop):
    lock, record = threading.Lock(), open(f"{folder}/{host}.ops", "wb")

    def note(*entry):
        with lock:
            pickle.dump(entry, record)
            record.flush()

    threads = [
        threading.Thread(
            target=_connection, args=(export, folder, f"{seed} {export.name} {n}", text, stop, note)
        )
        for export in exports
        for n in range(export.connections)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
