"""How fast bytes have come out of each link, over every window of rounds that ends now.

Let S(t) be the bytes that hosts had sent across a link by time t. If the link is never idle, a
frame that was sent at t comes out at a constant + S(t) / rate. Each round gives a point of S, and
the mean times at which its acknowledged frames left and arrived. A regression then finds the slope,
however late the acknowledgements were, and even if some are missing.

Frames that leave in a burst have one time but many places in S, and can make a link seem far too
slow. A plain count of the acknowledged bytes has no such fault, so it limits how far a rate falls.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from timeweave.protocol import tuning

COMMON_ERROR = 0.1  # the part of a frame's error that the others of its round share


class Counts(NamedTuple):
    """One round's."""

    rows: np.ndarray  # the pump's COUNT
    summed_s: np.ndarray  # for each, when its times count from, on the coordinator's clock
    whole: np.ndarray  # for each link, whether hosts have sent its rows
    lost: np.ndarray  # the share of its senders whose rows for some round will never come
    known_s: np.ndarray  # until when all the others have told what they sent


class Windows(NamedTuple):
    """Each array has a row for each length, from one round up, and a column for each link."""

    byte_s: np.ndarray  # the slope
    least_byte_s: np.ndarray  # the same, within what the plain count allows
    error: np.ndarray  # its standard error, if one frame's time is out by a second; or infinite
    took_s: np.ndarray
    offered: np.ndarray  # the bytes a second that the paces asked of it
    doubt: np.ndarray  # the share of its bytes that may have gone uncounted


class Throughput:
    def __init__(self, link_count: int) -> None:
        # A link has a column of this only while it is counted and in use. The first is blank.
        self._ring = np.zeros((tuning.WINDOW_ROUNDS, 9, 1))
        self._column = np.zeros(link_count, np.int64)
        self._latest, self._epoch_s, self._known_s = 0, 0.0, np.zeros(link_count)
        self.rounds = np.zeros(link_count, np.int64)  # in a row, that its windows may span
        self._whole_rounds = self.rounds.copy()  # in a row, for which S is known

    def add(
        self, counted: Counts, offered: np.ndarray, took_s: float
    ) -> tuple[np.ndarray, np.ndarray]:
        """Returns each link's acknowledged frames and bytes."""
        counts, summed_s, whole, lost, self._known_s = counted
        whole = whole & (lost < 1)
        if not self._whole_rounds.any() and len(counts):
            self._epoch_s = float(summed_s[0])
        self.rounds = np.minimum(self.rounds + 1, tuning.WINDOW_ROUNDS) * whole
        self._whole_rounds = np.minimum(self._whole_rounds + 1, tuning.WINDOW_ROUNDS) * whole
        self._latest = (self._latest + 1) % tuning.WINDOW_ROUNDS
        links, summed_s = counts["link"].astype(np.intp), summed_s - self._epoch_s
        in_use = (offered > 0) | (self._column > 0)
        in_use[links] = True
        kept = self._give_columns(in_use & whole)
        row, columns = self._ring[self._latest], self._column[links]

        def total(values: np.ndarray) -> np.ndarray:
            return np.bincount(columns, values, row.shape[1])

        def mean_s(time: str, weight: str, weights: np.ndarray) -> np.ndarray:
            return total((counts[time] + summed_s) * counts[weight]) / weights.clip(1)

        sent, frames, size = (total(counts[name]) for name in ("sent_bytes", "frames", "bytes"))
        row[:3] = sent, mean_s("sent_s", "sent_bytes", sent), frames
        row[3:5], row[8] = (mean_s("entry_s", "bytes", size), mean_s("exit_s", "bytes", size)), size
        row[5:7, self._column[kept]] = offered[kept], lost[kept]
        row[:, 0], row[7] = 0, took_s
        frames, size = (np.bincount(links, counts[it], len(whole)) for it in ("frames", "bytes"))
        return frames, size

    def _give_columns(self, wanted: np.ndarray) -> np.ndarray:
        """Returns the links that now have one."""
        self._column *= wanted
        kept = np.flatnonzero(wanted)
        if len(new := kept[self._column[kept] == 0]):
            if (lack := len(kept) + 1 - self._ring.shape[2]) > 0:
                self._ring = np.pad(self._ring, [(0, 0), (0, 0), (0, lack + len(kept) // 4)])
            taken = np.bincount(self._column[kept], minlength=self._ring.shape[2])
            free = self._column[new] = 1 + np.flatnonzero(taken[1:] == 0)[: len(new)]
            self._ring[:, :, free] = self._ring[:, :, :1]
        return kept

    def clear(self) -> None:
        self.rounds[:] = self._whole_rounds[:] = 0

    def windows(self, links: np.ndarray) -> Windows:
        lengths = np.arange(1, self._whole_rounds[links].max(initial=1) + 1)[:, None]
        turns = (self._latest + 1 - lengths) % tuning.WINDOW_ROUNDS
        rounds = self._ring[turns, :, self._column[links]]
        sent, sent_s, frames, entry_s, exit_s, *others, size = rounds.transpose(2, 0, 1)
        valid, sent = lengths <= self.rounds[links], sent * (lengths <= self._whole_rounds[links])
        place = _sent_by(entry_s, sent, sent_s)  # S, at each round's entry
        known = ~np.isnan(place) & (entry_s < self._known_s[links] - self._epoch_s)
        exit_s = exit_s - exit_s.max(axis=0)
        byte_s, error = _slopes(np.nan_to_num(place), exit_s, frames * valid * known)
        acknowledged = size / 2 - np.cumsum(size, axis=0)
        plain_s, _ = _slopes(acknowledged, exit_s, frames * valid)
        byte_s[~valid] = error[~valid] = np.inf
        offered, lost, took_s = np.cumsum(others, axis=1)
        doubt = tuning.LOST_REPORTS * lost.clip(0)
        least_s = np.where(
            error < np.inf, np.minimum(byte_s, plain_s * tuning.PLAIN_MARGIN), np.inf
        )
        return Windows(byte_s, least_s, error, took_s, offered / lengths, doubt / lengths)


def _slopes(
    place: np.ndarray, exit_s: np.ndarray, frames: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Of each window's weighted least squares, with its error. Infinite where there is none."""
    count = np.cumsum(frames, axis=0).clip(1)
    x, y, xx, xy = (
        np.cumsum(frames * term, axis=0) / count
        for term in (place, exit_s, place**2, place * exit_s)
    )
    variance, covariance = (xx - x**2).clip(1e-9), xy - x * y
    sound = (count > 2) & (variance > 1) & (covariance > 0)
    error = (count**-0.5 + COMMON_ERROR) / np.sqrt(variance)
    return np.where(sound, covariance / variance, np.inf), np.where(sound, error, np.inf)


def _sent_by(times_s: np.ndarray, sent: np.ndarray, sent_s: np.ndarray) -> np.ndarray:
    """S at these times, less its latest value. NaN before the first round that is known.

    Each has a column for each link. The links' times are laid end to end, for one interpolation.
    """
    place, links = np.full(sent.shape, np.nan), np.flatnonzero(np.count_nonzero(sent, axis=0) > 1)
    if not len(links):
        return place
    link, turn = sent[:, links].T.nonzero()
    sent, sent_s = sent[turn, links[link]], sent_s[turn, links[link]]
    shifts_s = np.arange(len(links)) * (2 * np.ptp(sent_s) + 1)
    order = np.argsort(sent_s := sent_s + shifts_s[link])
    sent, sent_s, sizes = sent[order], sent_s[order], np.bincount(link)
    last, sums = np.cumsum(sizes) - 1, np.cumsum(sent)
    first, ends = last + 1 - sizes, sums - sums[last][link]
    # The first and the last round are taken to be as long as their neighbours are far.
    begins_s = 1.5 * sent_s[first] - sent_s[first + 1] / 2
    ends_s = 1.5 * sent_s[last] - sent_s[last - 1] / 2
    order = np.argsort(knots_s := np.concatenate([begins_s, sent_s, ends_s]), kind="stable")
    values = np.concatenate([(ends - sent)[first], ends - sent / 2, ends[last]])
    times_s = times_s[:, links] + shifts_s
    found = np.interp(np.minimum(times_s, ends_s).T, knots_s[order], values[order]).T
    place[:, links] = np.where(times_s < begins_s, np.nan, found)
    return place
