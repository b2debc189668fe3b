#include "history/foreign_pages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bitset>

#include "base/runtime/offload.h"
#include "base/runtime/scope.h"
#include "history/cursor.h"
#include "history/pack_order.h"
#include "history/tail.h"
#include "stored/catalogue/layout.h"

namespace varve {
namespace {

constexpr uint64_t kFetchedAtOnce = 16 * kMiB;
constexpr int kTries = 3;
constexpr Duration kPause = 300ms;
constexpr Duration kPatienceWithStore = 2400ms;

void require_sound(const std::vector<VolumeRun>& pages) {
  uint64_t end = 0;
  for (const VolumeRun& page : pages) {
    if (pages.size() > JudgePagesRequest::kMostPages || page.offset < end || page.offset > kMaxVolumeSize ||
        page.length == 0 || page.length > JudgePagesRequest::kPage || page.length != page.content.size())
      throw Error(ErrorCode::kUsage, "the pages to judge are too many, too long, or out of order");
    if (checksum(page.content) != page.checksum)
      throw Error(ErrorCode::kUnavailable, "a page was damaged on its way from its host");
    end = page.offset + page.length;
  }
}

// A power cut may leave any mix of the versions since the floor, and zeros where a file had no block yet.
class Inquiry {
 public:
  Inquiry(GroupReader& group, const JudgePagesRequest& request) : group_(group), request_(request) {
    for (const VolumeRun& page : request.pages) {
      Suspect& suspect = suspects_.emplace_back(Range{page.offset, page.length}, page.content);
      for (size_t i = 0; i < page.length; ++i) suspect.unknown[i] = page.content.data()[i] != 0;
    }
  }

  Task<PagesVerdict> run() {
    for (int tries = 1;; ++tries) {
      try {
        co_return co_await has_foreign_byte() ? PagesVerdict::kForeign : PagesVerdict::kNoProof;
      } catch (const Error& error) {
        if (error.code() != ErrorCode::kUnavailable) co_return PagesVerdict::kNoProof;
        if (tries == kTries) throw;
      }
      co_await sleep_for(kPause);
    }
  }

 private:
  struct Suspect {
    Range range;
    Bytes content;
    std::bitset<JudgePagesRequest::kPage> unknown;  // The bytes that no version so far has.
  };

  Task<bool> has_foreign_byte() {
    const std::shared_ptr<Moment> floor = co_await group_.moment_at(request_.floor);
    if (!floor->volumes().contains(request_.volume)) co_return false;
    co_await compare_with_floor(*floor);
    const auto compare_with_writes = [&](std::shared_ptr<const Catalogue> catalogue) -> Task<> {
      if (suspects_.empty()) co_return;
      const Extents writes = co_await list_writes(floor->source(), *catalogue);
      for (auto next = writes.begin(); next != writes.end() && !suspects_.empty();) {
        Extents some;
        for (uint64_t bytes = 0; next != writes.end() && bytes < kFetchedAtOnce; ++next) {
          if (suspects_in(next->offset, next->end()).empty()) continue;
          bytes += some.emplace_back(*next).piece.length;
        }
        const auto room = co_await group_.room().bytes.acquire(kFetchedAtOnce);
        co_await compare_with(co_await floor->fetch_once(some, Fetching::kLeastBytes));
      }
    };
    co_await with_fresh_catalogue(floor->source(), co_await floor->source().catalogue(), compare_with_writes);
    co_return !suspects_.empty();
  }

  Task<> compare_with_floor(Moment& floor) {
    Cursor cursor(floor);
    Extents data;
    for (const Suspect& suspect : suspects_) {
      for (SpotRange rest = range_of(request_.volume, suspect.range.offset, suspect.range.end());
           !rest.empty();) {
        const Extent part = (co_await cursor.at(rest.from, bounds().to)).cut_to(rest);
        rest.from = part.limit();
        if (!part.is_zeros()) data.push_back(part);
      }
    }
    const auto room = co_await group_.room().bytes.acquire(kFetchedAtOnce);
    co_await compare_with(co_await fetch_scattered(floor, std::move(data), Fetching::kLeastBytes));
  }

  // Copies count too: they bring bytes that the primary had, and history did not.
  Task<Extents> list_writes(Source& source, const Catalogue& catalogue) {
    const auto room = co_await group_.room().openings.acquire();
    Extents writes;
    Touched touched(bounds(), {.position = request_.floor}, {.position = request_.at}, true);
    touched.on_piece = [&](const Extent& extent) {
      if (!suspects_in(extent.offset, extent.end()).empty()) writes.push_back(extent);
    };
    co_await touched.add_shipped(source.archive().blocks, catalogue.timeline);
    co_await for_each_unshipped(source, catalogue.state, {.position = request_.at},
                                [&](const Changes& changes) { touched.add(changes); });
    if (!touched.is_exact()) throw Error(ErrorCode::kNotRetained, "history has not every version");
    co_return writes;
  }

  Task<> compare_with(std::vector<Filled> versions) {
    co_await offload(Pool::kCompute, [&] {
      for (const Filled& version : versions) {
        const Range range{version.spot.offset, version.content.size()};
        for (Suspect& suspect : suspects_in(range.offset, range.end())) {
          const Range common = suspect.range.within(range);
          for (uint64_t at = common.offset; at < common.end(); ++at) {
            const size_t index = at - suspect.range.offset;
            if (suspect.content.data()[index] == version.content.data()[at - range.offset])
              suspect.unknown[index] = false;
          }
        }
      }
      std::erase_if(suspects_, [](const Suspect& suspect) { return suspect.unknown.none(); });
    });
  }

  std::span<Suspect> suspects_in(uint64_t offset, uint64_t end) {
    return {std::ranges::upper_bound(suspects_, offset, {}, [](const Suspect& of) { return of.range.end(); }),
            std::ranges::lower_bound(suspects_, end, {}, [](const Suspect& of) { return of.range.offset; })};
  }

  SpotRange bounds() const {
    return range_of(request_.volume, suspects_.front().range.offset, suspects_.back().range.end());
  }

  GroupReader& group_;
  const JudgePagesRequest& request_;
  std::vector<Suspect> suspects_;  // In order. Those that are explained are dropped.
};

// A slow answer is worth the wait, but a start must not need the store. The calls overlap, as one may
// straggle.
Task<PagesVerdict> watch(ObjectStore& store) {
  Instant heard = now();
  const auto hear = [&]() -> Task<> {
    co_await store.get(label_key(0), Urgency::kMetadata);
    heard = now();
  };
  Scope calls;
  for (co_await sleep_for(kPause); now() - heard < kPatienceWithStore; co_await sleep_for(kPause))
    calls.spawn(deliver(hear(), Promise<>()));
  throw Error(ErrorCode::kUnavailable, "the store does not answer");
}

}  // namespace

Task<PagesVerdict> judge_pages(GroupReader& group, ObjectStore& store, JudgePagesRequest request) {
  require_sound(request.pages);
  Inquiry inquiry(group, request);
  try {
    co_return co_await with_timeout(JudgePagesRequest::kLongest, "reading history",
                                    race(inquiry.run(), watch(store)));
  } catch (const Error& error) {
    spdlog::warn("{}: a host's pages cannot be compared with history: {}", request.group, error.what());
  }
  co_return PagesVerdict::kSilent;
}

}  // namespace varve
