"""The state that a `Job` saves between steps. `client/torch/elastic.py` has `Job` itself."""
