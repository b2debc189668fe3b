// Waits out an outage of the store, or a spell of throttling, so that a long read does not lose its work. A
// store that has never answered is not waited for: its address may simply be wrong.
#pragma once

#include "history/reading_store.h"
#include "protocol/cluster_client.h"

namespace varve {

class PatientStore : public ReadingStore {
 public:
  // Without any answer, to any read.
  static constexpr Duration kLongestOutage = 1h;

  // If `store` reads through a `cluster`, it waits only while some node answers.
  explicit PatientStore(ObjectStore& store, ClusterClient* cluster = nullptr)
      : store_(store), cluster_(cluster) {}

  Task<std::vector<ListedObject>> list(std::string prefix) override;

 private:
  Task<std::optional<Bytes>> read(ReadObjectRequest request) override;

  template <class Answer>
  Task<Answer> keep_asking(std::function<Task<Answer>()> ask);

  ObjectStore& store_;
  ClusterClient* cluster_;
  std::optional<Instant> answered_at_;
  Instant next_warning_;
};

}  // namespace varve
