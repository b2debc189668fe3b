// How etcd holds a group's bookmarks, so that neither a commit nor a new bookmark writes them all again.
//
// A long list is a base, which is seldom written, and the few changes since. The list's own key and the
// group's CatalogueRecord each hold their changes and name a base. There are two keys for bases. A new base
// goes to the other one, and only once the record has stopped naming what is there. See
// docs/format/catalogue.md.
#pragma once

#include "node/catalogue/records.h"

namespace varve {

struct BookmarkBase {
  uint64_t id = 0;  // Random, and its lowest bit says which key it has. Zero for none.
  std::vector<Bookmark> bookmarks;
};

struct StoredBookmarks {
  BookmarkList value;
  Revision revision;  // Of bookmarks_key(), which every change moves.
  BookmarkBase base;
  std::optional<BookmarkChanges> changes;  // Not set while the list is stored whole.

  // As release 0.1.0 and an adoption leave it.
  bool is_long_and_whole() const;
};

// `known` saves reading that base again.
Task<StoredBookmarks> load_bookmarks(Kv& kv, GroupId group, BookmarkBase known = {});

// Adds to `transaction` what replaces `stored` with `list`, and expects that nobody else has.
Task<> save_bookmarks(Kv& kv, GroupInfo group, const StoredBookmarks& stored, BookmarkList list,
                      KvTransaction& transaction);

// With the copy of its thinned points. Only together with replacing the record that has the group's
// catalogue.
void erase_bookmarks(GroupId group, KvTransaction& transaction);

// With all its bookmarks in the catalogue, as it is published. A plain load() may lack them.
Task<Versioned<CatalogueRecord>> load_record(Kv& kv, std::string group, BookmarkBase known = {});

// Leaves out the bookmarks that its changes give.
Bytes encode_record(CatalogueRecord record);

}  // namespace varve
