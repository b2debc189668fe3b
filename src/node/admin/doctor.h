// Checks of a machine, a cluster and a bucket. None changes anything that lasts.
#pragma once

#include "config/config.h"
#include "node/admin/report.h"
#include "protocol/access_messages.h"
#include "stored/format/bucket.h"

namespace varve {

struct Finding {
  Severity severity = Severity::kOk;
  std::string subject;
  std::string fact;
  std::string advice;
};

class Doctor {
 public:
  void check_config_file(const std::filesystem::path& file);
  void check_certificate(const std::string& subject, const std::string& pem);
  void check_issued(const std::vector<Credential>& credentials);
  void check_clock();
  void check_disk(const NodeConfig& node);
  Task<> check_etcd(const EtcdConfig& etcd);
  void check_etcd_spread(const ClusterReport& report);  // After check_etcd().
  Task<> check_bucket(Bucket bucket, bool may_be_new);
  void check_cluster(const ClusterReport& report);

  // Awaits `check`, and turns an Error into a problem.
  Task<> attempt(std::string subject, std::string advice, Task<> check);

  void note(Finding finding) { findings_.push_back(std::move(finding)); }
  const std::vector<Finding>& findings() const { return findings_; }

 private:
  void check_expiry(const std::string& subject, const std::string& holder, Timestamp expires);

  std::vector<Finding> findings_;
  std::vector<Address> etcd_members_;
};

}  // namespace varve
