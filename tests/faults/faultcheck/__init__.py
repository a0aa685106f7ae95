"""A black-box fault test, written from the documentation."""
