// The other design of lanes: each has caches of its own, and keeps its groups for good.
// See journal/lanes-share-one-cache.md.
#pragma once

#include <deque>

#include "base/io/local_disk.h"
#include "base/runtime/scope.h"
#include "node/reduce/reducer.h"

namespace varve::bench {

class SplitReducer {
 public:
  SplitReducer(size_t lanes, const std::filesystem::path& folder, ObjectStore& store, const Key& key,
               Index* index, ReducerOptions options) {
    options.cache_size /= lanes;
    options.disk_cache_size /= lanes;
    for (size_t lane = 0; lane < lanes; ++lane) {
      if (lane > 0 && options.disk != nullptr)
        options.disk = &disks_.emplace_back(folder / std::to_string(lane));
      lanes_.emplace_back(store, key, index, options);
    }
  }

  Task<Reduced> reduce(std::vector<HostWrite> writes) {
    std::vector<std::vector<size_t>> places(lanes_.size());
    for (size_t i = 0; i < writes.size(); ++i)
      places[lane_of_.try_emplace(writes[i].group, lane_of_.size() % lanes_.size()).first->second].push_back(
          i);
    Reduced all{.recipes = std::vector<Recipe>(writes.size()), .announcement = {++calls_}};
    co_await parallel_for(lanes_.size(), lanes_.size(), [&](size_t lane) -> Task<> {
      std::vector<HostWrite> own;
      for (const size_t place : places[lane]) own.push_back(std::move(writes[place]));
      Reduced one = co_await lanes_[lane].reduce(std::move(own));
      std::ranges::move(one.packs, std::back_inserter(all.packs));
      for (size_t i = 0; i < one.recipes.size(); ++i)
        all.recipes[places[lane][i]] = std::move(one.recipes[i]);
      all.leans_on.merge(one.leans_on);
      unannounced_[all.announcement.reservation][lane] = std::move(one.announcement);
    });
    co_return all;
  }

  void announce(const Announcement& call) {
    for (auto& [lane, part] : unannounced_.at(call.reservation)) lanes_[lane].announce(std::move(part));
    unannounced_.erase(call.reservation);
  }

 private:
  std::deque<LocalDisk> disks_;
  std::deque<Reducer> lanes_;
  std::map<GroupId, size_t> lane_of_;
  uint64_t calls_ = 0;
  std::map<uint64_t, std::map<size_t, Announcement>> unannounced_;
};

}  // namespace varve::bench
