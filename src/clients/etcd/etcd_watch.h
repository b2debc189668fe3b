// A watch gives only the changes that two members have sent alike.
#pragma once

#include <deque>
#include <list>

#include "clients/etcd/etcd_gateway.h"

namespace varve {

class Etcd::Watch : public KvWatch {
 public:
  Watch(Gateway& gateway, size_t prefix_size, std::string from, Revision after);

  Task<std::vector<KvChange>> next() override;

 private:
  struct Stream {
    size_t member = 0;
    std::deque<KvChange> changes;  // Those after `after_`.
    std::optional<Error> error;
    Scope reading;
  };

  void open(size_t member);
  void open_another();
  Task<> keep_reading(Stream& stream, Revision after);
  std::vector<KvChange> changes_in(const std::string& line, Revision after) const;
  std::vector<KvChange> take_agreed();

  Gateway& gateway_;
  size_t prefix_size_;
  std::string from_;
  Revision after_;
  Signal changed_;
  std::list<Stream> streams_;  // Two, and more while those have not agreed.
};

}  // namespace varve
