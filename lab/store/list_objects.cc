#include <set>

#include "lab/store/encoding.h"
#include "lab/store/operations.h"
#include "lab/store/xml.h"

namespace varve::lab {
namespace {

struct Page {
  Listing objects;
  std::set<std::string> common_prefixes;
  std::string last;
  bool truncated = false;

  size_t size() const { return objects.size() + common_prefixes.size(); }
};

Page cut_page(const Listing& listing, const std::string& prefix, const std::string& delimiter,
              const std::string& after, size_t limit) {
  Page page{.last = after};
  for (auto entry = listing.upper_bound(after); entry != listing.end(); ++entry) {
    const std::string& key = entry->first;
    const size_t cut = delimiter.empty() ? std::string::npos : key.find(delimiter, prefix.size());
    const std::string name = cut == std::string::npos ? key : key.substr(0, cut + delimiter.size());
    if (name == page.last) continue;
    if (page.size() == limit) {
      page.truncated = true;
      break;
    }
    if (cut == std::string::npos) {
      page.objects.insert(*entry);
    } else {
      page.common_prefixes.insert(name);
    }
    page.last = name;
  }
  return page;
}

void refuse_unknown_parameters(const Exchange& exchange) {
  static const std::set<std::string> kKnown = {
      "continuation-token", "delimiter", "encoding-type", "fetch-owner", "list-type", "marker",
      "max-keys",           "prefix",    "start-after",   "x-id"};
  for (const auto& [name, value] : exchange.query()) {
    if (!kKnown.contains(name)) throw S3Error(501, "NotImplemented", "The lab's store has no ?" + name + ".");
  }
}

}  // namespace

// Both versions of the call.
void list_objects(const Operation& operation) {
  Exchange& exchange = operation.exchange;
  refuse_unknown_parameters(exchange);
  const bool second_version = exchange.parameter("list-type") == "2";
  const bool url_encoded = exchange.parameter("encoding-type") == "url";
  const auto shown = [&](const std::string& text) { return url_encoded ? percent_encode(text, "/") : text; };
  const std::string prefix = exchange.parameter("prefix");
  const std::string delimiter = exchange.parameter("delimiter");
  const std::string token = exchange.parameter("continuation-token");
  const std::string after = token.empty() ? exchange.parameter(second_version ? "start-after" : "marker")
                                          : percent_decode(token.substr(1));
  uint64_t max_keys = 1000;
  if (exchange.query().contains("max-keys"))
    max_keys = std::min(max_keys, parse_number(exchange.parameter("max-keys")));
  // S3 may return fewer keys than there is room for, even none, and still have more to come.
  const uint64_t limit = operation.partial ? std::min<uint64_t>(max_keys, second_version ? 0 : 1) : max_keys;
  const Page page =
      cut_page(operation.index.list(exchange.bucket(), prefix), prefix, delimiter, after, limit);

  XmlReply reply("ListBucketResult");
  Element root = reply.root();
  root.add("Name", exchange.bucket()).add("Prefix", shown(prefix)).add("MaxKeys", max_keys);
  root.add("IsTruncated", page.truncated && max_keys > 0);
  if (url_encoded) root.add("EncodingType", "url");
  if (!delimiter.empty()) root.add("Delimiter", shown(delimiter));
  if (second_version) root.add("KeyCount", page.size());
  if (page.truncated && second_version) root.add("NextContinuationToken", "=" + percent_encode(page.last));
  if (page.truncated && !second_version) root.add("NextMarker", shown(page.last));
  for (const auto& [key, info] : page.objects) {
    Element object = root.child("Contents");
    object.add("Key", shown(key)).add_time("LastModified", info.modified).add("ETag", info.etag);
    object.add("Size", info.size).add("StorageClass", "STANDARD");
  }
  for (const std::string& name : page.common_prefixes)
    root.child("CommonPrefixes").add("Prefix", shown(name));
  reply.send(exchange);
}

}  // namespace varve::lab
