"""Arrays of unusual types: no byte outside `out` is written, and a failure marks any of them."""

import numpy as np
import pytest

from tests.client.ranks import Job, succeed
from timeweave import CollectiveError, Group
from timeweave.client.buffers.arguments import has_gaps
from timeweave.client.buffers.feeding import LEAST_FED_BYTES
from timeweave.client.buffers.marks import mark

TABLE = np.dtype([("id", "i8"), ("label", "i8"), ("score", "f8")])
VIEW = ["id", "score"]


@pytest.mark.cluster
@pytest.mark.parametrize("empty", [np.empty, Group.empty], ids=["plain", "shared"])
@pytest.mark.parametrize("rows", [10, LEAST_FED_BYTES // 24])
def test_a_view_of_some_fields_leaves_the_others_alone(bed, empty, rows):
    def work(group):
        mine = np.zeros(2 * rows, TABLE)
        mine["id"], mine["score"] = group.rank + 1, 0.5
        calls = {
            lambda out: group.all_gather(out, mine[VIEW][:rows]): np.repeat([1, 2], rows),
            lambda out: group.all_to_all(out, mine[VIEW]): np.repeat([1, 2], rows),
            lambda out: (group.isend(mine[VIEW], 1 - group.rank), group.recv(out))[0].wait(): (
                2 - group.rank
            ),
        }
        for call, ids in calls.items():
            table = empty(2 * rows, TABLE)
            table["label"] = 7
            call(table[VIEW])
            assert (table["id"] == ids).all() and (table["score"] == 0.5).all()
            assert (table["label"] == 7).all()

    with Job(bed, [1, 1]).groups() as groups:
        succeed(work, groups)


def test_gaps_are_found_at_any_depth():
    padded = np.dtype([("a", "u1"), ("b", "i8")], align=True)
    doubled = np.dtype(
        {"names": ["a", "b"], "formats": ["i4"] * 2, "offsets": [0, 0], "itemsize": 8}
    )
    for dtype in TABLE[VIEW], padded, doubled, np.dtype([("rows", padded, 3)]):
        assert has_gaps(dtype)
    for dtype in TABLE, np.dtype("V8"), np.dtype([("rows", TABLE, 3)]):
        assert not has_gaps(dtype)


@pytest.mark.parametrize(
    "dtype", ["U1", "U3", "S2", ">f4", "M8[s]", "V3", [("c", "U1"), ("n", "i2")]]
)
def test_a_failure_sets_every_bit_of_any_type(dtype):
    out = np.zeros(5, dtype)
    mark([out], [])
    assert set(out.tobytes()) == {0xFF}


def test_a_failure_marks_only_the_fields_of_a_view():
    table = np.zeros(4, TABLE)
    mark([table[VIEW]], [])
    assert (table["id"] == -1).all() and not table["label"].any()


@pytest.mark.cluster
def test_a_receive_of_characters_can_fail(bed):
    with Job(bed, [1, 1]).groups() as (first, second):
        receive = first.irecv(np.array(list("timeweave")), 1)
        second.abort("enough")
        with pytest.raises(CollectiveError, match="enough"):
            receive.wait()


@pytest.mark.cluster
def test_the_other_byte_order_is_moved_but_never_mixed_with_this_one(bed):
    def gather(group, dtype):
        group.all_gather(out := np.zeros(4, dtype), np.full(2, group.rank + 1, dtype))
        return out.tolist()

    def mix(group):
        with pytest.raises(CollectiveError, match="calls do not match"):
            gather(group, "<>"[group.rank] + "f4")

    with Job(bed, [1, 1]).groups() as groups:
        assert succeed(lambda group: gather(group, ">f4"), groups) == [[1, 1, 2, 2]] * 2
        succeed(mix, groups)
