"""Benchmarks. Each drives only the public interface, so VARVE_BIN can name the build of any commit."""
