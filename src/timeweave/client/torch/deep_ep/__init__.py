"""The parts of `timeweave.deep_ep`."""
