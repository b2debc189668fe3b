#include "node/log/copysets.h"

#include <algorithm>
#include <tuple>

#include "base/util/bytes.h"

namespace varve {
namespace {

// Where zones differ in size, the nodes of a small one take more than their share to give each this many.
constexpr size_t kLeastPartners = 2;

// Nodes are numbered in the order of their names.
class Pairing {
 public:
  explicit Pairing(const std::map<NodeName, std::string>& zones)
      : nodes_(zones.begin(), zones.end()), partners_(zones.size()) {
    has_one_zone_ =
        std::ranges::all_of(nodes_, [&](const auto& node) { return node.second == nodes_[0].second; });
    const auto pairs = shuffled_pairs();
    for (const auto& [hash, a, b] : pairs) {
      if (lacks(a) > 0 && lacks(b) > 0) join(a, b);
    }
    for (size_t a = 0; a < nodes_.size(); ++a) {
      for (size_t b = a; b < nodes_.size() && lacks(a) > 0;) {
        if (lacks(b) <= (a == b ? 1 : 0) || !split_a_pair_for(a, b)) ++b;
      }
    }
    const auto is_short = [](const std::set<size_t>& partners) { return partners.size() < kLeastPartners; };
    for (size_t most = Copysets::kPartners; most < nodes_.size() && std::ranges::any_of(partners_, is_short);
         ++most) {
      for (const auto& [hash, a, b] : pairs) {
        if ((is_short(partners_[a]) || is_short(partners_[b])) &&
            std::max(partners_[a].size(), partners_[b].size()) < most)
          join(a, b);
      }
    }
  }

  std::map<NodeName, std::set<NodeName>> by_name() const {
    std::map<NodeName, std::set<NodeName>> named;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      for (const size_t partner : partners_[node]) named[nodes_[node].first].insert(nodes_[partner].first);
    }
    return named;
  }

 private:
  // A pair's place depends on its two names alone.
  std::vector<std::tuple<uint64_t, size_t, size_t>> shuffled_pairs() const {
    std::vector<std::tuple<uint64_t, size_t, size_t>> pairs;
    for (size_t a = 0; a < nodes_.size(); ++a) {
      const uint64_t seed = checksum(as_view(nodes_[a].first));
      for (size_t b = a + 1; b < nodes_.size(); ++b) {
        if (may_join(a, b)) pairs.emplace_back(checksum(as_view(nodes_[b].first), seed), a, b);
      }
    }
    std::ranges::sort(pairs);
    return pairs;
  }

  // The last nodes that lack a partner may not suit each other. Each then takes one end of another pair.
  bool split_a_pair_for(size_t a, size_t b) {
    for (size_t c = 0; c < nodes_.size(); ++c) {
      const auto found = std::ranges::find_if(partners_[c], [&](size_t d) { return may_join(b, d); });
      if (!may_join(a, c) || found == partners_[c].end()) continue;
      const size_t d = *found;
      partners_[c].erase(d);
      partners_[d].erase(c);
      join(a, c);
      join(b, d);
      return true;
    }
    return false;
  }

  size_t lacks(size_t node) const { return Copysets::kPartners - partners_[node].size(); }

  bool may_join(size_t a, size_t b) const {
    return a != b && !partners_[a].contains(b) && (has_one_zone_ || nodes_[a].second != nodes_[b].second);
  }

  void join(size_t a, size_t b) {
    partners_[a].insert(b);
    partners_[b].insert(a);
  }

  std::vector<std::pair<NodeName, std::string>> nodes_;  // With their zones.
  std::vector<std::set<size_t>> partners_;
  bool has_one_zone_ = false;
};

}  // namespace

Copysets::Copysets(const std::map<NodeName, std::string>& zones) : partners_(Pairing(zones).by_name()) {}

std::set<NodeName> Copysets::partners_of(const NodeName& node) const {
  const auto found = partners_.find(node);
  return found == partners_.end() ? std::set<NodeName>{} : found->second;
}

}  // namespace varve
