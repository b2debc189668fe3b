// What etcd holds about stored history.
#pragma once

#include <set>

#include "clients/etcd/table.h"
#include "protocol/catalogue_messages.h"

namespace varve {

// What a list of bookmarks has beside its base. See stored_bookmarks.h.
struct BookmarkChanges {
  uint64_t base = 0;
  std::vector<Bookmark> added;
  std::set<std::string> removed;
};

// Some of the objects that a commit stored. They show whether a bucket is the one that it went to.
struct NewObjects {
  std::set<PackId> packs;
  std::set<ObjectId> timelines;
  uint64_t sequence = 0;  // Of that commit.

  bool empty() const { return packs.empty() && timelines.empty(); }
};

// A catalogue is committed by replacing this record, and is published afterwards. The record stays when
// its group is deleted, so that the name's sequence numbers go on rising.
struct CatalogueRecord {
  Epoch term;  // Of the leader that may commit.
  Catalogue catalogue;
  std::optional<BookmarkChanges> bookmarks;  // If set, etcd holds these in place of the catalogue's own.
  NewObjects objects;                        // Of the last commit that stored any.
  std::set<std::string>
      dropped;         // The names of bookmarks that the catalogue before had, and this one has not.
  Position inherited;  // The last news that the log had when that leader began.
};

inline std::string catalogue_key(std::string_view group) { return fmt::format("catalogues/{}", group); }

// The truth about a group's bookmarks. Each catalogue carries a copy. Read it with load_bookmarks().
struct BookmarkList {
  std::vector<Bookmark> bookmarks;
  std::vector<uint64_t> deletions;             // The tokens of the last few.
  std::set<std::pair<PinId, Timestamp>> held;  // Moments that are retained for as long as their pins live.
};

inline std::string bookmarks_key(GroupId group) { return fmt::format("bookmarks/{}", group); }

// See stored_points.h.
inline std::string points_key(GroupId group) { return fmt::format("points/{}", group); }

// What the records of damage say about one group.
struct Spoiled {
  std::vector<Outage> stretches;         // As in Catalogue.
  std::vector<Timestamp> whole_moments;  // Inside those.
};

struct Pin {
  std::vector<std::pair<GroupInfo, Timeline>> timelines;
};

constexpr std::string_view kPinsPrefix = "pins/";
inline std::string pin_key(PinId pin) { return fmt::format("{}{}", kPinsPrefix, pin); }

}  // namespace varve
