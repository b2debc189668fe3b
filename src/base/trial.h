// TUNE(NAME, default) reads T_NAME from the environment, so that one build can run each design in turn.
#pragma once

#include <cstdlib>

#define TUNE(name, dflt)                                                                \
  ([] {                                                                                 \
    static const long v = getenv("T_" #name) ? atol(getenv("T_" #name)) : (long)(dflt); \
    return v;                                                                           \
  }())
