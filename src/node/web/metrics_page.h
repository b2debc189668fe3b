// Figures in Prometheus's text format.
#pragma once

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>
#include <optional>

#include "base/util/time.h"

namespace varve {

class MetricsPage {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // The labels of the figures that follow.
  void about(Labels labels) { labels_ = std::move(labels); }

  // A name that ends in _total is a counter.
  void add(const std::string& name, const char* help, double value) {
    const auto type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    auto& family =
        families_.try_emplace(name, prometheus::MetricFamily{"varve_" + name, help, type}).first->second;
    family.metric.push_back({.label = labels_, .counter = {value}, .gauge = {value}});
  }

  void add(const std::string& name, const char* help, std::optional<Duration> value) {
    if (value) add(name, help, to_seconds(*value));
  }

  std::string text() const {
    std::vector<prometheus::MetricFamily> families;
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  Labels labels_;
  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace varve
