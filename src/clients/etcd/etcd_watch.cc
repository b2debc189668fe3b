#include "clients/etcd/etcd_watch.h"

#include "clients/etcd/etcd_json.h"

namespace varve {
namespace {

using namespace etcd_json;

// etcd leaves out the notice of progress that follows a change, so a sound watch has two or three silences in
// a row.
constexpr Duration kSilence = Etcd::kWatchProgressEvery;
constexpr int kSilencesOfADeadWatch = 6;

constexpr Duration kLongestDisagreement = 10s;
constexpr size_t kMostUnread = 10'000;  // Changes, beyond those of one message.

bool is_same(const KvChange& one, const KvChange& other) {
  return std::tie(one.key, one.revision, one.value) == std::tie(other.key, other.revision, other.value);
}

// How many changes of whole revisions both begin with. No message ends inside a revision.
size_t count_shared(const std::deque<KvChange>& one, const std::deque<KvChange>& other) {
  const auto [mine, theirs] = std::ranges::mismatch(one, other, is_same);
  Revision differing{UINT64_MAX};
  if (mine != one.end()) differing = mine->revision;
  if (theirs != other.end()) differing = std::min(differing, theirs->revision);
  return std::count_if(one.begin(), mine,
                       [&](const KvChange& change) { return change.revision < differing; });
}

}  // namespace

Etcd::Watch::Watch(Gateway& gateway, size_t prefix_size, std::string from, Revision after)
    : gateway_(gateway), prefix_size_(prefix_size), from_(std::move(from)), after_(after) {
  open(gateway.member());
}

void Etcd::Watch::open(size_t member) {
  Stream& stream = streams_.emplace_back();
  stream.member = member;
  stream.reading.spawn(keep_reading(stream, after_));
}

void Etcd::Watch::open_another() {
  for (const size_t member : gateway_.others()) {
    const auto is_open = [&](const Stream& stream) { return gateway_.is_same_member(stream.member, member); };
    if (std::ranges::none_of(streams_, is_open)) return open(member);
  }
}

// It starts one revision early. Debian 12's etcd lets a watch start at the revision of a compaction, and then
// leaves out a deletion made in it.
Task<> Etcd::Watch::keep_reading(Stream& stream, Revision after) {
  const auto http = gateway_.open(stream.member, "watch",
                                  {{"create_request",
                                    {{"key", to_base64(from_)},
                                     {"range_end", to_base64(end_of(from_))},
                                     {"progress_notify", true},
                                     {"start_revision", std::max<uint64_t>(after.value, 1)}}}});
  try {
    for (int silences = 0;;) {
      while (stream.changes.size() > kMostUnread) co_await changed_.wait();
      if (const auto line = co_await http->read_line(kSilence)) {
        silences = 0;
        if (auto changes = changes_in(*line, after); !changes.empty()) {
          std::ranges::move(changes, std::back_inserter(stream.changes));
          changed_.notify();
          continue;
        }
      } else if (++silences > kSilencesOfADeadWatch) {
        // That its member answers on other connections says nothing of this one.
        throw Error(ErrorCode::kUnavailable, "a watch has gone silent, though its member of etcd answers");
      }
      // A member that has lost its quorum goes on sending notices of progress.
      co_await gateway_.check_watched_member(stream.member);
    }
  } catch (const Error& error) {
    stream.error = error;
  }
  changed_.notify();
}

std::vector<KvChange> Etcd::Watch::changes_in(const std::string& line, Revision after) const {
  const Json message = Json::parse(line, nullptr, false);
  if (!message.contains("result")) throw Error(ErrorCode::kUnavailable, "etcd ended a watch: {:.200}", line);
  const Json& result = message["result"];
  if (flag(result, "canceled"))
    throw Error(ErrorCode::kUnavailable, "etcd has compacted the changes after revision {}", after);
  if (flag(result, "created") && revision_of(result) < after)
    throw Error(ErrorCode::kUnavailable, "etcd has not reached revision {}", after);
  std::vector<KvChange> changes;
  for (const Json& event : items(result, "events")) {
    KvEntry entry = entry_of(part(event, "kv"), prefix_size_);
    if (entry.revision <= after) continue;
    changes.push_back({std::move(entry.key), std::move(entry.value), entry.revision});
    if (text(event, "type") == "DELETE") changes.back().value.reset();
  }
  return changes;
}

// The two that agree stay open. A stream that is alone agrees with itself.
std::vector<KvChange> Etcd::Watch::take_agreed() {
  for (auto one = streams_.begin(); one != streams_.end(); ++one) {
    for (auto other = streams_.size() == 1 ? one : std::next(one); other != streams_.end(); ++other) {
      const auto count = static_cast<ptrdiff_t>(count_shared(one->changes, other->changes));
      if (count == 0) continue;
      std::vector<KvChange> changes(one->changes.begin(), one->changes.begin() + count);
      streams_.remove_if([&](const Stream& stream) { return &stream != &*one && &stream != &*other; });
      for (Stream& stream : streams_)
        stream.changes.erase(stream.changes.begin(), stream.changes.begin() + count);
      after_ = changes.back().revision;
      changed_.notify();
      return changes;
    }
  }
  return {};
}

Task<std::vector<KvChange>> Etcd::Watch::next() {
  std::optional<Instant> unmatched_since;
  for (Instant opened_at = now();;) {
    if (streams_.size() == 1 && co_await gateway_.has_second_member()) open_another();
    if (auto changes = take_agreed(); !changes.empty()) co_return changes;
    const auto failed =
        std::ranges::count_if(streams_, [](const Stream& each) { return each.error.has_value(); });
    for (const Stream& stream : streams_) {
      if (stream.error && std::ssize(streams_) - failed < 2) throw Error(*stream.error);
    }
    if (std::ranges::all_of(streams_, [](const Stream& stream) { return stream.changes.empty(); })) {
      co_await changed_.wait();
      continue;
    }
    if (!unmatched_since) unmatched_since = opened_at = now();
    if (now() > *unmatched_since + kLongestDisagreement)
      throw Error(ErrorCode::kUnavailable, "no two members of etcd send a watch the same changes");
    if (now() >= opened_at + gateway_.head_start()) {
      open_another();
      opened_at = now();
    }
    co_await changed_.wait_for(opened_at + gateway_.head_start() - now());
  }
}

}  // namespace varve
