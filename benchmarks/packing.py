"""The codec's gain and cost on real tensors, beside libraries and beside `bench`'s own payloads.

    python -m benchmarks.real_tensors MODEL FILE.npz
    python -m benchmarks.packing FILE.npz [--frame-bytes 65536] [--no-costs]

A gain is payload bytes over packed bytes, frame by frame, and a frame that does not pack counts
whole. A cost is core-seconds to encode and to decode a GB of payload that is in memory and not in
the cache, with a call from Python for each frame: the best and the worst of three rounds. Any of
`lz4`, `zstandard`, `blosc2` and `zipnn` that is installed is measured too.
"""

from __future__ import annotations

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import click
import ml_dtypes
import numpy as np

from timeweave.bench import tensors
from timeweave.bench.table import align
from timeweave.pump.packing import VARIANTS, Kind, Packer, library

COLD_BYTES = 512 << 20  # more than any cache
RING_FRAMES = 8  # codes are in the cache, as they are beside a socket
LIBRARY_FRAMES = 200  # they are too slow for memory to matter
ROUNDS = 3
TIMED = (
    ("activations", Kind.bfloat16),
    ("gradients", Kind.bfloat16),
    ("activations", Kind.float8_e4m3fn),
    ("activations", Kind.float32),
    ("sums-128", Kind.float32),
    ("noise", Kind.bfloat16),
)

Codec = tuple[Callable[[bytes], bytes], Callable[[bytes], bytes]]


def frames_of(rows: np.ndarray, kind: Kind, frame_bytes: int) -> list[bytes]:
    dtype = np.dtype(kind.name)
    if kind == Kind.float16:  # as a scaled loss keeps gradients in range
        rows = rows * np.exp2(np.floor(np.log2(ml_dtypes.finfo(dtype).max / 4 / abs(rows).max())))
    whole = (
        tensors.as_fp8(rows, dtype.type) if dtype.itemsize == 1 else rows.astype(dtype)
    ).tobytes()
    return [
        whole[end - frame_bytes : end] for end in range(frame_bytes, len(whole) + 1, frame_bytes)
    ]


def gain(frames: list[bytes], kind: Kind) -> float:
    packer, packed_bytes = Packer(), 0
    for frame in frames:
        code = packer.encode(kind, frame)
        if code and packer.decode(code, len(frame)) != frame:
            raise click.ClickException("a frame came back changed")
        packed_bytes += len(code or frame)
    return sum(map(len, frames)) / packed_bytes


def libraries(kind: Kind) -> Iterator[tuple[str, Codec]]:
    with suppress(ImportError):
        import lz4.block

        yield "lz4", (lz4.block.compress, lz4.block.decompress)
    with suppress(ImportError):
        import zstandard

        yield "zstd 1", (zstandard.ZstdCompressor(1).compress, zstandard.decompress)
    with suppress(ImportError):
        import blosc2

        for codec, order in ("ZSTD", "SHUFFLE"), ("LZ4", "BITSHUFFLE"):
            encode = partial(
                blosc2.compress2,
                codec=blosc2.Codec[codec],
                filters=[blosc2.Filter[order]],
                filters_meta=[0],
                clevel=1,
                typesize=np.dtype(kind.name).itemsize,
                nthreads=1,
            )
            yield (
                f"blosc2 {codec} {order}".lower(),
                (encode, partial(blosc2.decompress2, nthreads=1)),
            )
    with suppress(ImportError):
        from zipnn import ZipNN

        zipnn = ZipNN(bytearray_dtype=kind.name, threads=1)  # it changes its input
        yield "zipnn", (lambda frame: bytes(zipnn.compress(bytearray(frame))), zipnn.decompress)


def costs(work: Callable, calls: list[tuple], frame_bytes: int) -> np.ndarray:
    rounds_s = []
    for _ in range(ROUNDS):
        began_s = time.thread_time()
        for arguments in calls:
            work(*arguments)
        rounds_s.append(time.thread_time() - began_s)
    return np.array(rounds_s) / (len(calls) * frame_bytes / 1e9)


def own_costs(packer: Packer, frames: list[bytes], kind: Kind) -> tuple[np.ndarray, np.ndarray]:
    size = len(frames[0])
    memory = np.resize(np.frombuffer(b"".join(frames), np.uint8), COLD_BYTES // size * size)
    places, room = (
        range(memory.ctypes.data, memory.ctypes.data + len(memory), size),
        np.empty(size, np.uint8),
    )
    calls = [(packer.address, int(kind), 0, place, size, room.ctypes.data) for place in places]
    encoding = costs(library.pack_encode, calls, size)
    some = frames[:: -(-len(frames) // RING_FRAMES)]
    codes = [code for frame in some if (code := packer.encode(kind, frame))]
    if not codes:
        return encoding, np.zeros(ROUNDS)
    turns = zip(codes * len(places), places, strict=False)
    calls = [(packer.address, code, len(code), place, size) for code, place in turns]
    return encoding, costs(library.pack_decode, calls, size)


def cost_rows(frames: list[bytes], kind: Kind) -> Iterator[list[str]]:
    def row(name: str, gained: float, encoding: np.ndarray, decoding: np.ndarray) -> list[str]:
        both = encoding + decoding
        figures = gained, encoding.min(), decoding.min(), both.min(), both.max()
        return [name, *(f"{figure:.3f}" for figure in figures)]

    for variant in VARIANTS:
        yield row(
            variant.name.lower(), gain(frames, kind), *own_costs(Packer(variant), frames, kind)
        )
    frames, size = frames[:: -(-len(frames) // LIBRARY_FRAMES)], len(frames[0])
    for name, (encode, decode) in libraries(kind):
        codes = list(map(encode, frames))
        if [bytes(decode(code)) for code in codes] != frames:
            raise click.ClickException(f"{name} changed a frame")
        gained = len(frames) * size / sum(min(len(code), size) for code in codes)
        encoding = costs(encode, list(zip(frames)), size)
        yield row(name, gained, encoding, costs(decode, list(zip(codes)), size))


@click.command(help=__doc__)
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--frame-bytes", type=click.IntRange(1024, 1 << 19), default=65536, show_default=True)
@click.option("--costs/--no-costs", "timed", default=True)
def main(file: Path, frame_bytes: int, timed: bool) -> None:
    real = defaultdict(list)
    for name, rows in np.load(file).items():
        real[name.partition("/")[0]].append(rows)
    table = [["tensors", "type", "mean gain", "least", "most", "bench's"]]
    for name, arrays in real.items():
        for kind in [Kind.float32] if name.startswith("sums") else Kind:
            gains = [gain(frames_of(rows, kind, frame_bytes), kind) for rows in arrays]
            figures = [len(gains) / np.reciprocal(gains).sum(), min(gains), max(gains)]
            if name in tensors.SPREADS:
                made = tensors.tensor(name, 1 << 20)
                figures.append(gain(frames_of(made, kind, frame_bytes), kind))
            table.append([name, kind.name, *(f"{figure:.3f}" for figure in figures), ""][:6])
    click.echo(align(table))
    for name, kind in TIMED if timed else ():
        frames = [frame for rows in real[name] for frame in frames_of(rows, kind, frame_bytes)]
        frames = frames or [np.random.default_rng(i).bytes(frame_bytes) for i in range(64)]
        head = [f"{name}, {kind.name}", "gain", "encode", "decode", "both", "worst"]
        click.echo("\n" + align([head, *cost_rows(frames, kind)]))


if __name__ == "__main__":
    main()
