# A resumed step was labelled a fallback, once

A model saw it [in a recorded run](../promises.md), just after a resumption that had waited 16 s for the controllers. A short call ran on the direct schedule.

**No test.** It has not been repeated, and the record does not say whether that call's own schedule was at hand. If it was not, [the label was right](documents-that-disagreed.md).
