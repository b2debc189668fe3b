"""Drives a lab from Python, through `varve` and `varve-lab` alone. Tests and benchmarks share it.

VARVE_BIN names the folder that holds the two programs; the default is build/bin.
"""
