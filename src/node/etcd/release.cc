#include "node/etcd/release.h"

#include <regex>

#include "base/runtime/child.h"
#include "base/util/error.h"
#include "config/text.h"
#include "node/etcd/bolt_file.h"
#include "node/etcd/program.h"

namespace varve {
namespace {

struct EtcdRelease {
  int minor = 0;
  int patch = 0;
};

std::optional<EtcdRelease> first_release_in(const std::string& text) {
  static const std::regex kRelease(R"(\b3\.(\d{1,3})\.(\d{1,3}))");
  std::smatch parts;
  if (!std::regex_search(text, parts, kRelease)) return std::nullopt;
  return EtcdRelease{std::stoi(parts[1]), std::stoi(parts[2])};
}

std::string read_cluster_release(const std::filesystem::path& data_dir) {
  std::string release;
  try {
    visit_bolt_bucket(data_dir / "member" / "snap" / "db", "cluster", [&](auto key, auto value) {
      if (key == "clusterVersion") release = value;
    });
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): that is damage, which the trial finds.
  }
  return release;
}

}  // namespace

std::string objection_to_release(const std::string& installed, const std::string& of_cluster) {
  const auto ours = first_release_in(installed);
  if (!ours) return "";
  if (ours->minor == 5 && ours->patch < 6)
    return fmt::format("etcd 3.5.{} can corrupt its data: install 3.5.6 or later", ours->patch);
  const auto agreed = first_release_in(of_cluster);
  if (!agreed || ours->minor == agreed->minor || ours->minor == agreed->minor + 1) return "";
  return fmt::format(
      "etcd 3.{}.{} cannot run on data of 3.{}: install the newest 3.{}, and upgrade all members by one "
      "minor release at a time",
      ours->minor, ours->patch, agreed->minor, agreed->minor);
}

Task<> require_fitting_release(std::filesystem::path data_dir) {
  const std::filesystem::path answer = data_dir / "release.log";
  std::filesystem::remove(answer);
  Child etcd({"etcd", "--version"}, {.output = answer, .inherited = etcd_environment()});
  co_await etcd.wait();
  const std::string objection = objection_to_release(read_text_file(answer), read_cluster_release(data_dir));
  if (!objection.empty())
    throw Error(ErrorCode::kFailed, "{}. This member and its disk stay as they are", objection);
}

}  // namespace varve
