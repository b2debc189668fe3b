// A config that is sent in for renewal comes from someone with fewer rights.
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/util/error.h"
#include "config/enrolment.h"

namespace varve {
namespace {

TEST(Renewal, NeedsTheKeyOfEachCertificate) {
  const Config cluster = create_cluster({});
  const Config node = enrol_node(cluster, "node1", "127.0.0.1:7400");
  const Config viewer = enrol(cluster, {Role::kViewer, "vera"});
  EXPECT_NO_THROW(renew_certificates(cluster, node, 1h));
  EXPECT_NO_THROW(renew_certificates(cluster, viewer, 1h));

  Config forged = viewer;
  forged.credentials.certificate = node.credentials.certificate;
  EXPECT_THROW(renew_certificates(cluster, forged, 1h), Error);
  forged = viewer;
  forged.etcd.credentials = {"", node.etcd.credentials.certificate, viewer.credentials.key};
  EXPECT_THROW(renew_certificates(cluster, forged, 1h), Error);
  forged.etcd.credentials = node.etcd.credentials;
  EXPECT_THROW(renew_certificates(cluster, forged, 1h), Error);
}

TEST(Renewal, LeavesPathsAsTheyAreWritten) {
  const auto file = std::filesystem::temp_directory_path() / fmt::format("renewal-{}.toml", ::getpid());
  const Config cluster = create_cluster({});
  Config sent = enrol(cluster, {Role::kHost, "db7"});
  sent.store.s3.ca = sent.web.certificate.key = file;
  sent.node.data_dir = "data";
  save_config(file, sent, "");
  const Config renewed = renew_certificates(cluster, load_foreign_config(file), 1h);
  EXPECT_EQ(renewed.store.s3.ca, file);
  EXPECT_EQ(renewed.web.certificate.key, file);
  EXPECT_EQ(renewed.node.data_dir, "data");

  sent.credentials.key = file;
  save_config(file, sent, "");
  EXPECT_THROW(renew_certificates(cluster, load_foreign_config(file), 1h), Error);
  remove(file);
}

TEST(Enrolment, GivesNobodyTheNameThatCannotBeRevoked) {
  EXPECT_THROW(enrol(create_cluster({}), {Role::kAdmin, kFounder}), Error);
}

}  // namespace
}  // namespace varve
