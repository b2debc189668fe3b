#pragma once

#include "base/util/error.h"
#include "stored/format/recipe.h"

namespace varve {

// A pack is missing or damaged. It may be a base of the one that was asked for.
class PackError : public Error {
 public:
  PackError(PackId pack, std::string_view what)
      : Error(ErrorCode::kDamaged, "{}",
              pack == kLostPack ? "some ranges were lost with a timeline object"
                                : fmt::format("pack {}: {}", pack, what)),
        pack_(pack) {}

  PackId pack() const { return pack_; }

 private:
  PackId pack_;
};

// As ObjectRefused: the pack may be sound, so nothing may delete it on the strength of this.
class PackRefused : public PackError {
 public:
  using PackError::PackError;
};

}  // namespace varve
