"""What a `Job` saves of a trainer's objects, in one process."""

import numpy as np
import pytest

from timeweave import InputError

torch = pytest.importorskip("torch")


def test_a_module_that_would_ignore_its_own_saved_parameters_is_refused():
    from timeweave.client.torch.saving import state_of

    def rename(module, values, *_):
        values["exported"] = values.pop("weight")

    (model := torch.nn.Linear(2, 2)).register_state_dict_post_hook(rename)
    (section,), image = state_of(None, {"model": model}, None).sections, np.empty(1 << 16, np.uint8)
    size_bytes = section.save(lambda length: image[:length])
    with pytest.raises(InputError, match=r"'model'.*'exported'"):
        section.load(image[:size_bytes])
