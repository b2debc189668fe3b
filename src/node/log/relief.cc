#include "node/log/relief.h"

#include <spdlog/spdlog.h>

namespace varve {
namespace {

constexpr Duration kBetweenSurveys = 1s;
constexpr size_t kNodesToAsk = 12;

}  // namespace

Relief::Relief(LogContext& context) : context_(context) {
  tasks_.spawn(repeat("looking for fitter nodes", kBetweenSurveys, [this] { return survey(); }));
}

std::optional<NodeName> Relief::find(const std::vector<NodeName>& preferred) const {
  if (fitter_.empty()) return std::nullopt;
  const auto found = std::ranges::find_first_of(preferred, fitter_);
  return found != preferred.end() ? *found : fitter_[runtime().random() % fitter_.size()];
}

Task<> Relief::survey() {
  const auto lacks_etcd = [this] { return context_.etcd_contact() == Contact::kFails; };
  const auto lacks_store = [this] { return context_.store_contact() == Contact::kFails; };
  std::vector<NodeHealth> others;
  if ((lacks_etcd() || lacks_store()) && !context_.copies.groups().empty()) {
    const std::vector<NodeName> nodes = context_.directory.sample(kNodesToAsk);
    for (const NodeName& node : nodes) {
      if (lacks_store()) context_.peers.ask_to_try_store(node);
    }
    others = co_await context_.peers.probe(nodes, nodes.size());
  }
  const bool had_none = std::exchange(fitter_, {}).empty();
  for (const NodeHealth& other : others) {
    const bool mends_etcd = lacks_etcd() && other.etcd == Contact::kWorks;
    const bool mends_store = lacks_store() && other.store == Contact::kWorks;
    if ((mends_etcd || mends_store) && other.is_fit_to_lead() && !context_.is_draining(other.name))
      fitter_.push_back(other.name);
  }
  if (had_none && !fitter_.empty())
    spdlog::warn("other nodes reach {}, and this one does not, so they take its logs",
                 lacks_etcd() ? "etcd" : "the store");
}

}  // namespace varve
