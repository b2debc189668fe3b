#include "node/reduce/cached_bases.h"

#include "stored/pack/pack_error.h"

namespace varve {
namespace {

// Whether what `copy` takes from `source` lies in the store at `from` in `base`.
bool is_stored_at(const CachedFrame& source, const Step& copy, PackRange base, uint32_t from) {
  if (!source.is_slice()) return source.name.content == base && copy.from == from;
  bool is_there = true;
  source.for_each_run(copy.from, copy.length, [&](uint32_t, const Run& run) {
    is_there =
        is_there && run.is_known() && source.names[run.home].content == base && copy.from + run.shift == from;
  });
  return is_there;
}

}  // namespace

void CachedBases::operator()(PackRange base, const Step& stored, uint8_t* out) const {
  built_->frame.for_each_step(stored.start, stored.length, [&](const Step& copy) {
    const uint32_t done = copy.start - stored.start;
    CachedFrame* source = copy.is_copy() ? view_.source_of(*built_, copy) : nullptr;
    if (source == nullptr || !is_stored_at(*source, copy, base, stored.from + done))
      throw PackError(built_->name.id.pack, fmt::format("a copy from {} has the wrong place", base.pack));
    std::fill_n(out + done, copy.length, 0);
    view_.copy_out(*source, copy.from, {out + done, copy.length}, out + done);
    return true;
  });
}

}  // namespace varve
