// What needs attention: the symptoms that a survey found, folded into one line for each cause.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/util/time.h"
#include "node/admin/causes.h"

namespace varve {

struct Symptom {
  Cause cause{};
  std::string subject;                // A host, node, volume or group. Empty for the cluster as a whole.
  std::optional<Timestamp> since;     // A survey sets it for all, from FirstSeen if its source cannot say.
  std::string detail;                 // Such as the store's own answer.
  std::optional<Timestamp> deadline;  // When the journals will begin to slow hosts.
};

// By cause and subject: since when each symptom has been seen without a break.
using FirstSeen = std::map<std::pair<Cause, std::string>, Timestamp>;

// Of a forecast, which ends where hosts begin to be slowed.
std::string format_filling(Duration left);

struct Concern {
  Cause cause{};
  std::set<std::string> subjects;
  std::set<std::string> groups;    // That it touches.
  std::optional<Timestamp> since;  // The earliest of its symptoms',
  std::string detail;              // and that one's.
  std::optional<Timestamp> deadline;

  const CauseText& text() const { return text_of(cause); }

  // A sentence that names the first few subjects.
  std::string fact() const;

  // "Since T (2m ago); touches a and b; journals slow hosts in 5m."
  std::string circumstances(Timestamp time) const;
};

class Attention {
 public:
  // `group` is empty for a symptom of the cluster or of a node.
  void add(const Symptom& symptom, const std::string& group = "");

  // The gravest first.
  std::vector<Concern> concerns() const;

 private:
  std::map<Cause, Concern> concerns_;
};

}  // namespace varve
