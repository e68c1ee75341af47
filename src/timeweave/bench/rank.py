"""The program that a benchmark runs on each host: `python -m ...rank FOLDER`."""

from __future__ import annotations

import contextlib
import gc
import itertools
import os
import socket
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

import timeweave
from timeweave.bench import messages
from timeweave.bench.messages import Checked, Spec, Timed, Waiting
from timeweave.bench.mix_senders import MixSender, TorchMixSender
from timeweave.bench.senders import MpiSender, Sender, TimeweaveSender, TorchSender
from timeweave.bench.sockets import SocketSender
from timeweave.bench.token_senders import PlainSender, TokenSender
from timeweave.client.group import Group
from timeweave.errors import CollectiveError, OutcomeUnknown
from timeweave.machine import allow_many_files, cores
from timeweave.testbed.messages import socket_name

SPIN_S = 0.001  # longer than a sleeper takes to wake; only where each rank has a core
HUSH_S = 0.002  # so that no report takes a core from the ranks of a short step that still run


def timed_step(sender: Sender, serial: int) -> Timed:
    call_s = time.monotonic()
    try:
        return Timed(serial, call_s, *sender.run())
    except CollectiveError as error:
        unknown = isinstance(error, OutcomeUnknown)
        return Timed(serial, call_s, time.monotonic(), error=str(error), unknown=unknown)


def checked_step(sender: Sender, timed: Timed) -> Checked:
    """A result must be exact, even one whose outcome is unknown; anything else must be poisoned."""
    payload = sender.payload
    if timed.error and not timed.unknown:
        return Checked(timed.serial, 0, payload.unpoisoned_bytes())
    checked = sum(out.nbytes for out in payload.outs)
    peak = 0 if timed.error else sender.agent_peak_bytes()
    return Checked(timed.serial, checked, payload.wrong_bytes(), peak)


def _wait_until(at_s: float, spin_s: float) -> float:
    """Returns the processor time that this process has used by then."""
    time.sleep(max(0.0, at_s - spin_s - time.monotonic()))
    cpu_s, woke_s = time.process_time(), time.monotonic()
    while time.monotonic() < at_s:
        pass
    return cpu_s + max(at_s - woke_s, 0)


def _make_sender(spec: Spec, host: str, folder: Path) -> Sender:
    if spec.calls:
        return MixSender(spec) if spec.sender == "timeweave" else TorchMixSender(spec, host, folder)
    if spec.sender == "timeweave":
        return TokenSender(spec) if spec.traffic.tokens else TimeweaveSender(spec)
    if spec.sender == "plain":
        return PlainSender(spec)
    if spec.sender in ("gloo", "torch"):
        return TorchSender(spec, host, folder)
    if spec.sender.startswith("mpi"):
        return MpiSender(spec, host)
    return SocketSender(spec, host, folder)


class _Player:
    """Follows the conductor's orders. The program ends when the conductor hangs up."""

    def __init__(self, spec: Spec, host: str, folder: Path) -> None:
        self._conductor = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with socket_name(folder) as name:
            self._conductor.connect(name)
        self._orders: msgspec.msgpack.Decoder[messages.Order]
        self._orders = msgspec.msgpack.Decoder(messages.Order)
        self._spin_s = SPIN_S if len(spec.hosts) <= cores() else 0
        self._tell(messages.Hello(host))

    def play_turn(self, sender: Sender, waiting: Waiting) -> int:
        """Returns the history as it will be if the turn counts. Raises if its call failed."""
        self._tell(waiting)
        timed = None
        while not isinstance(order := self._next_order(), messages.Commit):
            if isinstance(order, messages.Prepare):
                sender.prepare(order.step, order.serial)
                self._tell(messages.Ready(order.serial))
            elif isinstance(order, messages.Go):
                cpu_s = _wait_until(order.at_s, self._spin_s)
                timed = timed_step(sender, order.serial)
                timed.cpu_s = time.process_time() - cpu_s
                time.sleep(HUSH_S)
                self._tell(timed)
            elif timed:
                self._tell(checked_step(sender, timed))
        if timed and timed.error:
            raise CollectiveError(timed.error)
        return messages.extended(waiting.history, timed.serial) if timed else waiting.history

    def note_failure(self, error: CollectiveError) -> None:
        self._tell(messages.Failed(time.monotonic(), str(error)))

    def _next_order(self) -> messages.Order:
        with contextlib.suppress(ConnectionError):
            if packet := self._conductor.recv(4096):
                return self._orders.decode(packet)
        sys.exit(0)

    def _tell(self, report: messages.Report) -> None:
        with contextlib.suppress(ConnectionError):
            self._conductor.send(msgspec.msgpack.encode(report))


def _play_under_run(player: _Player, sender: TimeweaveSender, spec: Spec) -> None:
    def compute(group: Group, state: timeweave.State) -> int:
        sender.enter(group)
        hosts, turn = tuple(dict.fromkeys(group.hosts)), (group.generation, state.step)
        return player.play_turn(sender, Waiting(hosts, turn, state["history"].item()))

    def apply(state: timeweave.State, history: int) -> None:
        state["history"][0] = history

    state = timeweave.State(replicated={"history": np.zeros(1, np.int64)})
    timeweave.run(
        state,
        compute,
        apply,
        on_failure=player.note_failure,
        arrival_timeout_s=spec.arrival_timeout_s,
        timeout_s=spec.timeout_s,
    )


def main(folder: Path) -> None:
    allow_many_files()
    spec = msgspec.json.decode((folder / messages.SPEC_FILE).read_bytes(), type=Spec)
    under_mpirun = os.environ.get("OMPI_COMM_WORLD_RANK")
    host = spec.hosts[int(under_mpirun)] if under_mpirun else os.environ["TIMEWEAVE_HOST"]
    player = _Player(spec, host, folder)
    with contextlib.closing(_make_sender(spec, host, folder)) as sender:
        gc.freeze()
        if isinstance(sender, TimeweaveSender):
            _play_under_run(player, sender, spec)
        else:  # a baseline, which ends at its first failure
            history = 0
            for step in itertools.count():
                history = player.play_turn(sender, Waiting(spec.hosts, (0, step), history))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
