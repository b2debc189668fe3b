// Makes a bucket that keeps versions show what it showed at some time. It deletes nothing but markers.
#pragma once

#include <map>

#include "node/lock/own_keys.h"

namespace varve {

// Hears which keys are about to be hidden, and may throw to stop that. It is called for each page of keys,
// after that was listed and before any of it is changed.
using BeforeChanging = std::function<Task<>(std::vector<OwnKey> hidden)>;

// The key `spared` stays as it is. Those in `uncovered` get the version with that id. Safe to repeat.
Task<> put_back(VersionedStore& store, Key key, Timestamp time, std::string spared,
                BeforeChanging before_changing = {}, std::map<std::string, std::string> uncovered = {});

}  // namespace varve
