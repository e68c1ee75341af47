"""What an agent remembers for the controllers, across its own restarts."""

import asyncio
import shutil

from timeweave.agent.witness import Witness
from timeweave.remote import testimony
from timeweave.remote.messages import Registration
from timeweave.remote.telemetry import Counters, Heartbeat, HeartbeatAnswer

MARK = testimony.Mark("era", 7)


def save(file, **answer):
    async def hear():
        witness = Witness(file)
        saving = asyncio.create_task(witness.keep_saving())
        witness.hear(HeartbeatAnswer([], mark=MARK, **answer))
        await witness._saved.wait()
        saving.cancel()

    asyncio.run(asyncio.wait_for(hear(), 30))


def recalled(file):
    beat = Heartbeat(Registration("host", 1, "127.0.0.1", 1), Counters())
    Witness(file).fill_in(beat)
    return beat.testimony


def test_an_agent_with_nothing_to_tell_still_shows_that_it_kept_its_cache(tmp_path):
    save(file := tmp_path / "witness")
    assert recalled(file).mark == MARK


def test_a_file_with_any_bit_flipped_counts_as_lost(tmp_path):
    save(file := tmp_path / "witness")
    assert recalled(file).mark == MARK
    sound = file.read_bytes()
    for bit in range(8 * len(sound)):
        file.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        assert recalled(file) == testimony.Testimony()


def test_a_cache_that_was_put_back_from_a_copy_vouches_for_nothing(tmp_path):
    save(file := tmp_path / "cache/witness")
    backup, written_ns = shutil.copytree(file.parent, tmp_path / "backup"), file.stat().st_ctime_ns
    while file.stat().st_ctime_ns == written_ns:  # the kernel's clock for files is coarse
        shutil.copytree(backup, file.parent, dirs_exist_ok=True)
    assert recalled(file) == testimony.Testimony()
