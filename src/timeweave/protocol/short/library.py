"""Loads native/, and mirrors the structures of its short.h."""

from __future__ import annotations

import ctypes
from ctypes import c_char_p, c_double, c_int, c_int64, c_uint64, c_void_p
from pathlib import Path
from typing import Any

from timeweave.pump.library import Progress

MAX_RANKS, KEPT_STEPS, TIMED_STEPS, BUCKETS, TURNS = 64, 16, 16, 32, 3
MAX_EVENTS, EVENT_BYTES, QUEUE_BYTES, MESSAGE_BYTES = 256, 40, 8192, 512
WAITING, RUNNING, HELD, CONFIRMED = range(4)
VOTE, CONFIRMATION, CALLED, LOSS, WORDS = range(5)


def _structure(name: str, *runs: tuple[str, Any]) -> Any:
    """Each run has the names of some fields, and their type."""
    fields = [(field, kind) for names, kind in runs for field in names.split()]
    return type(name, (ctypes.Structure,), {"_fields_": fields})


Form = _structure("Form", ("head tail", c_char_p), ("head_bytes tail_bytes", c_int64))
Vote = _structure(
    "Vote",
    ("group source step tag balance table_ready waited_us last_rank", c_uint64),
    ("shared can_reform wary", c_uint64),
    ("arrival", c_uint64 * 5),
    ("size awaits asks", c_uint64),
    ("arrived_s", c_double),
)
Recipe = _structure(
    "Recipe",
    ("layout firsts weights sends receives", c_char_p),
    ("rows segments", c_int64),
    ("numbers", c_void_p),
    ("number_count", c_int64),
)
Totals = _structure(
    "Totals",
    ("steps sent_bytes resends load_bytes", c_int64),
    ("buckets", c_int64 * BUCKETS),
    ("took_s", c_double),
    ("packed", Progress),
)
Shape = _structure(
    "Shape",
    ("call held", Form),
    ("tag", c_uint64),
    ("unit leads", c_int64),
    ("least_bytes most_bytes", c_int64 * 2),
    ("net", c_void_p),
    ("start route", c_char_p),
    ("lead speed ratio", c_double),
    ("size is_paced announces lazy_flags", c_int64),
    ("planned_s usual_s", c_double),
    ("recipe", ctypes.POINTER(Recipe)),
    ("program", c_void_p),
    ("skips", c_char_p),
    ("rows", c_void_p),
    ("sends sent_bytes", c_int64),
    ("totals", Totals),
)
Step = _structure(
    "Step",
    ("number shape", c_int64),
    ("first_called_s called_s held_s committed_s", c_double),
    ("size load_bytes sent_bytes resends sends", c_int64),
    ("balance", c_uint64),
    ("go_s", c_double),
    ("is_awaited is_released", c_int64),
    ("counts", c_int64 * WORDS),
    ("said", ctypes.POINTER(ctypes.c_uint8)),
    ("votes", ctypes.POINTER(Vote)),
    ("log lengths", c_void_p),
)
Caller = _structure(
    "Caller",
    ("descriptor rank_id rank_count", c_int64),
    ("ranks segments", c_char_p),
    ("segment_count queued_bytes", c_int64),
    ("queue", c_void_p),
    ("waited_s", c_double),
    ("away", c_uint64 * 3),
)
Targets = _structure("Targets", ("packed", c_char_p), ("count", c_int64))
Timed = _structure(
    "Timed",
    ("shape", c_int64),
    ("previous_s committed_s", c_double),
    ("called_s away_s", ctypes.POINTER(c_double)),
)
Lease = _structure(
    "Lease",
    ("hosts witnesses ranks first_rank all_ranks", c_int64),
    ("vote", Vote),
    ("votes_to confirmations_to root_by members confirmers", Targets),
    ("spares", ctypes.POINTER(Targets * TURNS)),
    ("turns", ctypes.POINTER(ctypes.c_uint8)),
    ("decided committed", Form),
    ("saving", Form * 3),
    ("callers", ctypes.POINTER(Caller)),
    ("shapes", c_char_p),
    ("caller_count shape_count calm_losses most_sends", c_int64),
    ("patience_s repeat_s wary_for_s lent_s renew_s age_s most_away_s excused_s", c_double),
    ("queues", c_int64),
    ("counts", c_void_p),
    ("first number stage", c_int64),
    ("orders", c_uint64),
    ("wary_s moved_s", c_double),
    ("answered_s", ctypes.POINTER(c_double)),
    ("last_vote", Vote),
    ("again_s gap_s due_s returned_s spent_s", c_double),
    ("leads", c_int64),
    ("call_began_s", c_double),
    ("run", c_void_p),
    ("serial", c_int64),
    ("tables", c_void_p),
    ("is_wanted has_lost_frames gone", c_int64),
    ("steps", Step * KEPT_STEPS),
    ("sample_count", c_int64),
    ("samples", Timed * TIMED_STEPS),
)
PUMP_FUNCTIONS = "start stop pace progress unanswered resend events program program_free"
Host = _structure(
    "Host",
    (f"now tell post {PUMP_FUNCTIONS}", c_void_p),
    ("check_counts all_to_all pump", c_void_p),
    ("key buckets_s", c_char_p),
    ("key_bytes bucket_count sampled_steps unconfirmed_bytes", c_int64),
    ("sample_gap_s", c_double),
    ("leases", c_char_p),
    ("lease_count is_wanted open_steps", c_int64),
    ("active_s spent_s", c_double),
    ("serials event_count", c_int64),
    ("kept_events", ctypes.c_char * (MAX_EVENTS * EVENT_BYTES)),
)


def load(path: Path) -> ctypes.CDLL:
    library = ctypes.CDLL(str(path))
    library.short_call.argtypes = c_void_p, c_int, c_char_p, c_int
    library.short_hear.argtypes = c_void_p, c_char_p, c_int, c_double
    library.short_collect.argtypes = (c_void_p,)
    library.short_events.argtypes = c_void_p, c_void_p, c_int
    library.short_is_sealed.argtypes = c_void_p, c_char_p, c_int
    library.short_watch.argtypes, library.short_watch.restype = (c_void_p,), c_double
    library.short_free.argtypes, library.short_free.restype = (c_void_p, c_void_p), None
    return library


native = load(Path(__file__).with_name("native.so"))


def form(parts: tuple[bytes, bytes]) -> Any:
    return Form(*parts, *map(len, parts))


def address_of_function(function: Any) -> int | None:
    return ctypes.cast(function, c_void_p).value
