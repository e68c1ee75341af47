"""`State`, and the arguments of `run` that are refused before it connects."""

import os
import pickle
from copy import deepcopy
from unittest.mock import Mock

import ml_dtypes
import numpy as np
import pytest

import timeweave
from timeweave import InputError, State
from timeweave.client.elastic.loop import new_keeper
from timeweave.client.elastic.recovery import load
from timeweave.model.custody import NOT_HELD, Number


def test_a_part_is_the_array_that_was_passed_and_is_changed_in_place():
    weights = np.zeros(3)
    state = State(replicated={"weights": weights})
    state["weights"] += 1
    state["weights"] = 2 * state["weights"]
    assert state["weights"] is weights and weights.tolist() == [2] * 3
    assert (state.step, list(state), "other" in state) == (0, ["weights"], False)


@pytest.mark.parametrize(
    ("array", "words"),
    [
        ([1.0], "must be a numpy array, not list"),
        (np.broadcast_to(1.0, 3), "is read-only"),
        (np.array([None]), "does not hold its values"),
        (np.zeros(1, np.dtype("u1,f8", align=True)), "has padding"),
    ],
)
def test_an_array_that_cannot_be_shared_is_refused_by_its_name(array, words):
    with pytest.raises(InputError, match=rf"state\['odd'\].*{words}"):
        State({"odd": array})


def test_views_and_foreign_memory_are_locked_and_unlocked():
    torch = pytest.importorskip("torch")
    whole = np.zeros(4)
    arrays = {"view": whole[:2], "whole": whole, "tensor": torch.zeros(2).numpy()}
    state = State(arrays | {"shared": timeweave.Group.empty(2)})
    state.lock()
    assert not any(each.flags.writeable for each in state.values())
    state.unlock()
    assert all(each.flags.writeable for each in state.values())
    assert all(state[name] is array for name, array in arrays.items())


@pytest.mark.parametrize("dtype", [np.float64, ml_dtypes.bfloat16, "M8[s]", "U3"])
def test_a_digest_depends_on_the_values_and_not_on_the_strides(dtype):
    values = np.arange(12).reshape(3, 4).astype(dtype)
    arrays = values, np.asfortranarray(values), values[::-1], values[:1, :1].reshape(())
    digests = [State({"part": each}).parts[0].digest() for each in arrays]
    assert digests[0] == digests[1] and len(set(digests)) == 3


@pytest.mark.parametrize(
    "wrong",
    [{"state": {}}, {"steps": -1}, {"steps": 1.5}, {"can_reform": False}, {"until": 3}],
    ids=str,
)
def test_a_wrong_argument_of_run_is_named(wrong):
    with pytest.raises(InputError, match=next(iter(wrong))):
        timeweave.run(**{"state": State(), "compute": print, "apply": print} | wrong)


@pytest.mark.parametrize("dtype", [np.longdouble, np.clongdouble, [("a", "g", 2), ("b", "g")]])
def test_a_digest_ignores_the_padding_of_long_doubles(dtype):
    arrays = [np.zeros(3, dtype) for _ in range(3)]
    arrays[2][1] = 1
    if np.finfo(np.longdouble).nmant == 63:
        arrays[1].view(np.uint8)[-1] = 7
    first, same, other = (State({"part": each}).parts[0].digest() for each in arrays)
    assert first == same != other


@pytest.mark.parametrize(
    "value", [np.ones(1, int), np.ones(3, int), np.full((2, 3), 0.5), [300] * 6]
)
def test_a_checkpoint_that_does_not_fit_its_part_is_refused(value):
    state = State({"part": np.zeros((2, 3), np.uint8)})
    with pytest.raises(InputError, match=r"state\['part'\]"):
        load(state, lambda state: state.__setitem__("part", value))
    assert not state["part"].any()
    state["part"] = np.ones(3, int)  # elsewhere, it is numpy's assignment
    assert state["part"].all()


@pytest.mark.parametrize("protocol", [None, 4, 5], ids=["deepcopy", "pickle 4", "pickle 5"])
@pytest.mark.parametrize("memory", ["a tensor's", "its own"])
def test_compute_is_shown_the_present_values_of_a_copied_state(memory, protocol):
    maker = np if memory == "its own" else pytest.importorskip("torch")
    array = np.asarray(maker.zeros(1000))
    first = State({"w": array})
    state = pickle.loads(pickle.dumps(first, protocol)) if protocol else deepcopy(first)
    for step in range(3):
        state.lock()
        assert (state["w"] == step).all() and not state["w"].flags.writeable
        state.unlock()
        state["w"] += 1
    assert not array.any()


def test_a_state_that_compute_has_pickled_can_be_written_again():
    (first := State({"w": np.zeros(9)})).lock()
    state = pickle.loads(pickle.dumps(first, protocol=5))
    state.lock()
    state.unlock()
    state["w"] += 1
    assert (state["w"] == 1).all()


@pytest.mark.parametrize("protocol", [4, 5])
@pytest.mark.parametrize("dtype", [np.float32, ml_dtypes.bfloat16])
@pytest.mark.parametrize(("rows", "order"), [(2, "C"), (2, "F"), (2000, "C"), (2000, "F")])
def test_its_arrays_keep_their_values_and_their_other_names(rows, order, dtype, protocol):
    array = np.asarray(np.arange(3 * rows).reshape(rows, 3) % 7, dtype, order)
    (first := State({"w": array})).lock()
    alias, state = pickle.loads(pickle.dumps((array, first), protocol))
    for step in range(3):
        state.lock()
        assert (state["w"] == array + step).all() and (alias == array + step).all()
        state.unlock()
        state["w"] += 1


@pytest.mark.parametrize("in_another_process", [False, True])
def test_only_the_process_that_ran_a_state_holds_it_through_a_pickle(
    in_another_process, monkeypatch
):
    """A new launch would otherwise take it for its own earlier run's, and skip `restore`."""
    first = State({"w": np.ones(3)})
    first.adopt()
    first.mark(Number(1, 5))
    data, pid = pickle.dumps(first), os.getpid()
    monkeypatch.setattr(os, "getpid", lambda: pid + 1)
    data = pickle.dumps(pickle.loads(data))  # as through a pool's worker
    monkeypatch.setattr(os, "getpid", lambda: pid + in_another_process)
    state = pickle.loads(data)
    group = Mock(members=[0], rank=0, generation=2, _identity=Mock(size=1))
    new_keeper(group, state, 0, is_founder=True, has_restore=True)
    assert state.number == (NOT_HELD if in_another_process else Number(2, 5))
    assert state.step == 5 and not state.is_torn and state["w"].all()
