// Reads a moment as a command does, with or without `--unproven`.
#pragma once

#include "history/moment.h"
#include "history/point.h"
#include "unit/splitter/estate.h"

namespace varve::splitter {

struct Given {
  Timestamp time;
  Position position;
  Caveats caveats;
  Bytes content;  // Of its first volume.
};

struct Asking {
  bool from_store = false;
  bool accepts_unproven = false;
};

inline Task<Given> ask_for(Estate& estate, Point point, Asking how = {}) {
  Archive archive({*estate.admin_store, {}}, 8 * kMiB);
  Source source(archive, "g", how.from_store ? nullptr : &estate.admin);
  if (how.accepts_unproven) source.accept_unproven();
  const Timestamp time = co_await resolve_point(source, point);
  const auto moment = co_await Moment::open(source, {time});
  const auto& [id, shape] = *moment->volumes().begin();
  const Bytes content = co_await moment->read(id, 0, shape.size);
  co_await moment->confirm_at_end();
  co_return Given{time, moment->position(), caveats_of(source, point, time), content};
}

// The moment must be refused, and be given and marked on request. Returns its first volume.
inline Task<Bytes> restore_unproven(Estate& estate, Point point, bool from_store = false) {
  EXPECT_EQ(co_await failure_of(ask_for(estate, point, {from_store})), ErrorCode::kInGap);
  const Given given = co_await ask_for(estate, point, {from_store, true});
  EXPECT_TRUE(given.caveats.is_unproven);
  co_return given.content;
}

}  // namespace varve::splitter
