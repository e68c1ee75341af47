# A spare lacks some quantized weights that `restore` has loaded into an unnamed module

Suspected by the model that wrote [a try for plain weights](spare-lacks-what-restore-loaded-into-an-unnamed-module.md), and tried by another in one process.

| What `restore` loads | What happens |
|---|---|
| A packed `Linear`, `Conv1d` or `GRU` that a spare can tell from the rest | The spare gets it, since packed weights are an attribute |
| One of two equal packed modules | The spare keeps its first weights, with no error |
| A buffer that is a quantized tensor | The spare keeps its first weights, with no error |
| A quantized `Embedding` | A load raises PyTorch's `RuntimeError` that it cannot clone the weights |

**Cause.** A spare does not run `restore`. Of an unnamed module it gets only the plain attributes, and only if it can tell which module is meant. A load clones each tensor that has no place to be copied to.

**Not fixed.** No fix has been tried.

**Tests.** Two cases of `test_spares_get_the_quantized_weights_that_restore_has_loaded`, and `test_a_load_puts_back_a_quantized_embedding_that_restore_has_loaded`, are expected to fail.

**Closed.** A `Job` now [resumes from its named state](../resume.md). The case `restore_fills_a_quantized_table` in `tests/torch_backend/job/habits.py` is stopped in its first steps as it is written, and gives the same bits once it follows the rules.
