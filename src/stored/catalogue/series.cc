#include "stored/catalogue/series.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <set>

#include "base/runtime/scope.h"
#include "base/util/codec.h"
#include "clients/s3/answers.h"
#include "stored/catalogue/envelope.h"

namespace varve {
namespace {

// A sequence number is read as digits with these weights. If the newest version is above N, then it
// differs from N in some highest digit, and N rounded up to that digit's weight is a version that is kept.
constexpr std::array<uint64_t, 6> kWeights = {1, 32, 1024, 32768, 1 << 20, kEraLength};

constexpr uint64_t kStepsInRound = 16;
constexpr Duration kListingPatience = 3s;
constexpr Duration kDeletionPatience = 3s;

// Versions outlive their use by this many commits, so that they do not vanish under a search.
constexpr uint64_t kGrace = 16;

uint64_t round_up(uint64_t sequence, uint64_t weight) { return (sequence / weight + 1) * weight; }

// The weight of the lowest digit that is not zero, within an era.
uint64_t stride_at(uint64_t sequence) {
  uint64_t stride = 1;
  for (const uint64_t weight : kWeights) {
    if (sequence % weight == 0 && sequence % kEraLength != 0) stride = weight;
  }
  return stride;
}

}  // namespace

// Asks for keys in rounds, each key once, and keeps the answers.
class Series::Search {
 public:
  // Versions up to `known` are known to have been decided.
  Search(const Series& series, uint64_t known) : series_(series), known_(known) {}

  void ask(std::string key) {
    if (answers_.try_emplace(key).second) round_.push_back(std::move(key));
  }

  // That version, and the objects of which one exists if there is a later version and nothing is lost.
  void ask_beyond(uint64_t sequence) {
    if (sequence > 0) {
      ask(series_.key_of(sequence));
      ask(series_.copy_key_of(sequence));
    }
    for (std::string& key : series_.keys_after(sequence)) ask(std::move(key));
    ask(series_.copy_key_of(sequence + 1));
  }

  // With those, enough that any one may be lost.
  void ask_well_beyond(uint64_t sequence) {
    ask_beyond(sequence);
    if (sequence > 0) ask(series_.marker_key_of(sequence));
    ask(series_.copy_key_of(round_up(sequence, kEraLength)));
    for (const uint64_t first : kWeights) {
      for (const uint64_t second : kWeights) ask(series_.key_of(round_up(round_up(sequence, first), second)));
    }
  }

  // The numbers that follow, as round as can still be there. From a round one they settle a whole digit.
  void ask_next_digit(uint64_t start) {
    uint64_t stride = stride_at(start);
    const uint64_t steps = stride > 1 ? kWeights[1] - 1 : kStepsInRound;
    while (stride > 1 && answers_.contains(series_.key_of(start + stride))) stride /= kWeights[1];
    for (uint64_t step = 1; step <= steps; ++step) ask(series_.key_of(start + (step * stride)));
  }

  // Returns whether there was anything to ask for.
  Task<bool> run_round() {
    const std::vector<std::string> round = std::exchange(round_, {});
    co_await parallel_for(round.size(), round.size(), [&](size_t index) -> Task<> {
      std::optional<Bytes> stored;
      try {
        stored = co_await series_.bucket_.store.get(round[index], Urgency::kMetadata);
      } catch (const ObjectRefused& refusal) {
        refused_[round[index]] = refusal.what();
      }
      if (stored) highest_ = std::max(highest_, series_.sequence_of(round[index]).value_or(0));
      if (stored && stored->empty()) stored.reset();
      answers_[round[index]] = std::move(stored);
    });
    // A refusal does not show that the object exists, so it counts as damage only for a version that does.
    for (const auto& [key, refusal] : refused_) {
      const uint64_t sequence = series_.sequence_of(key).value_or(UINT64_MAX);
      if (sequence > std::max(highest_, known_)) throw Error(ErrorCode::kUnavailable, "{}", refusal);
      highest_ = std::max(highest_, sequence);
      answers_[key] = Bytes(std::string("refused"));
    }
    refused_.clear();
    co_return !round.empty();
  }

  // Goes on until nothing lies beyond highest().
  Task<> climb(uint64_t start, OnLikely on_likely) {
    while (true) {
      if (!answers_.contains(series_.key_of(start + 2))) {
        ask_next_digit(start);
      } else if (const auto likely = on_likely ? read(start) : std::nullopt) {
        std::exchange(on_likely, {})(*likely);
      }
      ask_well_beyond(start);
      if (!co_await run_round()) co_return;
      start = std::max(start, highest_);
    }
  }

  // Of the versions that it has met.
  uint64_t highest() const { return highest_; }

  bool has(const std::string& key) const { return answers_.contains(key) && answers_.at(key).has_value(); }

  std::optional<Bytes> open(const std::string& key) const {
    try {
      if (has(key)) return unwrap(series_.bucket_.key, key, answers_.at(key).value());
    } catch (const Error& error) {
      if (error.code() != ErrorCode::kDamaged) throw;
    }
    return std::nullopt;
  }

  std::optional<Version> read(uint64_t sequence) const {
    auto content = open(series_.key_of(sequence));
    if (!content) content = open(series_.copy_key_of(sequence));
    return content ? std::optional(Version{sequence, *std::move(content)}) : std::nullopt;
  }

  Survey survey() const {
    return {highest_, read(highest_), open(series_.key_of(highest_)) && open(series_.copy_key_of(highest_))};
  }

 private:
  const Series& series_;
  uint64_t known_;
  std::map<std::string, std::string> refused_;  // In this round.
  std::map<std::string, std::optional<Bytes>> answers_;
  std::vector<std::string> round_;
  uint64_t highest_ = 0;
};

std::string Series::key_of(uint64_t sequence) const { return fmt::format("{}{:016x}", folder_, sequence); }

std::vector<std::string> Series::keys_after(uint64_t sequence) const {
  std::vector<std::string> keys;
  for (const uint64_t weight : kWeights) keys.push_back(key_of(round_up(sequence, weight)));
  return keys;
}

Task<size_t> Series::put(std::string key, Bytes content) const {
  const Bytes stored = wrap(bucket_.key, key, content);
  co_await bucket_.store.put(key, {stored}, Urgency::kMetadata);
  co_return stored.size();
}

// The copy goes first, so no commit, however it ends, leaves a version without one.
Task<size_t> Series::publish(uint64_t sequence, Bytes content) const {
  const size_t size = co_await publish_copy(sequence, content);
  co_return size + co_await complete(sequence, content);
}

Task<size_t> Series::publish_copy(uint64_t sequence, Bytes content) const {
  return put(copy_key_of(sequence), std::move(content));
}

Task<size_t> Series::complete(uint64_t sequence, Bytes content) const {
  const size_t size = co_await put(key_of(sequence), content);
  // A search passes through the start of every era, also of those in which the document did not exist.
  if (sequence % kEraLength == 0) {
    for (uint64_t start = sequence - kEraLength; start > 0; start -= kEraLength)
      co_await put(key_of(start), content);
  }
  co_return size;
}

// A deletion is free of charge, but a bucket's policy may forbid it, and shipping must go on.
Task<> Series::supersede(uint64_t sequence) const {
  if (!has_predecessor(sequence)) co_return;
  const std::string copy = copy_key_of(sequence - 1);
  try {
    co_return co_await with_timeout(kDeletionPatience, "deleting", bucket_.store.remove({copy}));
  } catch (const Error& error) {
    spdlog::debug("{} is emptied, and left to a collection: {}", copy, error.what());
  }
  const auto stores = [&](std::string key, Chain content) -> Task<bool> {
    try {
      co_await bucket_.store.put(key, std::move(content), Urgency::kMetadata);
      co_return true;
    } catch (const Error& error) {
      if (error.code() == ErrorCode::kUnavailable) throw;
      spdlog::debug("{} is not written, in a bucket that only takes new objects: {}", key, error.what());
    }
    co_return false;
  };
  if (co_await stores(copy, {})) co_return;
  const std::string marker = marker_key_of(sequence - 1);
  Chain content{wrap(bucket_.key, marker, encode(sequence))};
  co_await stores(marker, std::move(content));
}

Task<> Series::bridge(uint64_t sequence, Bytes content) const {
  const uint64_t first = std::max<uint64_t>(sequence - (sequence % kEraLength), 1);
  const uint64_t passed = std::max(sequence - std::min(sequence, kGrace), first);
  std::set<uint64_t> needed;
  for (uint64_t version = passed; version < sequence; ++version) needed.insert(version);
  for (const uint64_t weight : kWeights) {
    for (uint64_t version = passed / weight * weight;
         version >= first && !is_superseded(key_of(version), sequence); version -= weight)
      needed.insert(version);
  }
  // The last one goes last, since it is what shows that there is nothing to do.
  const auto fill = [&](uint64_t version) -> Task<> {
    if (co_await look_for(bucket_.store, key_of(version)) == Lookup::kAbsent)
      co_await put(key_of(version), content);
  };
  const std::vector versions(needed.begin(), needed.end());
  if (versions.empty()) co_return;
  co_await parallel_for(versions.size() - 1, kStepsInRound,
                        [&](size_t index) { return fill(versions[index]); });
  co_await fill(versions.back());
}

// A listing can only shorten the search or raise an alarm, so one that fails says nothing.
Task<uint64_t> Series::highest_listed() const {
  uint64_t highest = 0;
  try {
    const auto objects = co_await with_timeout(kListingPatience, "listing", bucket_.store.list(folder_));
    for (const ListedObject& object : objects)
      highest = std::max(highest, sequence_of(object.key).value_or(0));
  } catch (const Error& error) {
    spdlog::debug("{} is not listed: {}", folder_, error.what());
  }
  co_return highest;
}

Task<Series::Survey> Series::survey(OnLikely on_likely) const {
  const uint64_t listed = co_await highest_listed();
  Survey found = co_await survey_after(listed, std::move(on_likely));
  // A copy may have been deleted under the search, by a commit that a search from now on finds.
  for (uint64_t doubted = 0;
       found.highest > doubted && found.readable.value_or(Version{}).later == Later::kPossible;) {
    doubted = found.highest;
    found = co_await survey_after(doubted, {});
  }
  co_return found;
}

Task<Series::Survey> Series::survey_after(uint64_t listed, OnLikely on_likely) const {
  Search search(*this, listed);
  co_await search.climb(listed, std::move(on_likely));
  Survey survey = search.survey();
  if (survey.readable && search.has(marker_key_of(survey.highest))) {
    survey.readable->later = Later::kPossible;
    co_return survey;
  }
  if (survey.readable && search.has(copy_key_of(survey.highest))) co_return survey;

  survey.highest = std::max(survey.highest, listed);
  search.ask(shared_copy_key());
  const uint64_t earliest =
      survey.readable ? survey.highest : survey.highest - std::min(survey.highest, kGrace);
  for (uint64_t earlier = earliest + 1; earlier < survey.highest; ++earlier) search.ask(key_of(earlier));
  co_await search.run_round();
  for (uint64_t earlier = survey.highest; !survey.readable && earlier > earliest; --earlier)
    survey.readable = search.read(earlier);

  if (const auto shared = search.open(shared_copy_key())) {
    auto [sequence, content] = decode<std::pair<uint64_t, Bytes>>(*shared);
    survey.highest = std::max(survey.highest, sequence);
    if (!survey.readable || survey.readable->sequence < sequence)
      survey.readable = {sequence, std::move(content)};
  }
  if (!survey.readable) co_return survey;
  if (survey.readable->sequence < survey.highest) {
    survey.readable->later = Later::kDamaged;
  } else if (!search.open(shared_copy_key())) {
    survey.readable->later = Later::kPossible;
  }
  co_return survey;
}

Task<Series::Survey> Series::survey_from(uint64_t expected) const {
  Search search(*this, expected);
  search.ask_beyond(expected);
  search.ask(key_of(expected + 2));
  co_await search.run_round();
  if (search.highest() <= expected) co_return search.survey();
  co_return co_await survey_after(search.highest(), {});
}

Task<std::optional<Series::Version>> Series::newest(OnLikely on_likely) const {
  Survey found = co_await survey(std::move(on_likely));
  if (found.highest > 0 && !found.readable)
    throw Error(ErrorCode::kDamaged, "{} is damaged or missing", key_of(found.highest));
  co_return std::move(found.readable);
}

std::optional<uint64_t> Series::sequence_of(std::string_view key) const {
  uint64_t sequence = 0;
  if (key.starts_with(folder_))
    std::from_chars(key.data() + folder_.size(), key.data() + key.size(), sequence, 16);
  const bool is_ours =
      key == key_of(sequence) || key == copy_key_of(sequence) || key == marker_key_of(sequence);
  return is_ours ? std::optional(sequence) : std::nullopt;
}

bool Series::is_superseded(std::string_view key, uint64_t newest) const {
  if (key == shared_copy_key()) return newest > 0;
  const uint64_t sequence = sequence_of(key).value_or(newest);
  if (key == copy_key_of(sequence) || key == marker_key_of(sequence)) return sequence < newest;
  const uint64_t passed = newest - std::min(newest, kGrace);
  if (sequence >= passed) return false;
  for (const uint64_t weight : kWeights) {
    if (sequence % weight != 0) return sequence / weight != passed / weight;
  }
  return false;
}

}  // namespace varve
