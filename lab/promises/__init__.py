"""Checks Varve's promises from outside, while its parts fail. See docs/promises.md."""
