#include "host/splitter/replica.h"

#include <spdlog/spdlog.h>

#include "base/util/units.h"

namespace varve::splitter {

Replica::Replica(Host& shared, VolumeName of, Primary& on)
    : host(shared),
      name(std::move(of)),
      ledger(host.state, note_name(name), host.volumes),
      sentry(on),
      origin(on, host, fmt::format("{}@{}.pending", name.group, name.volume), ledger, sentry),
      path(primary, ledger, sentry) {}

void Replica::distrust(Objection why) {
  if (!ledger.dirty().all()) spdlog::info("{} will be copied in full: {}", name.text(), why.text);
  ledger.mark_dirty({0, primary.size()});
  ledger.note().ahead = true;
  ledger.note().found_loss = ledger.note().found_loss || why.shows_loss;
  ledger.note().recheck.reset();
  vouched_in_etcd.reset();
  if (why.shows_outside_change) {
    was_changed_while_away = true;
    is_note_outdated_ = is_note_outdated_ || why.outdates_note;
    if (!ledger.note().outside_change || why.outdates_note) {
      ledger.note().outside_change = proof_.change_while_away(is_note_outdated_, nullptr);
      is_change_undated_ = true;
    }
    ledger.note().forget_rollback();
    sentry.pages().forget();
  }
  reconciled_ = true;
}

void Replica::give_up_history() {
  ledger.mark_dirty({0, primary.size()});
  ledger.note().forget_rollback();
  distrust({});
}

void Replica::ask_for_comparison(std::string_view why) {
  if (ledger.dirty().all()) return;
  Comparison& comparison = ledger.note().comparison;
  if (!comparison.is_asked_for) spdlog::info("{} will be compared with its history: {}", name.text(), why);
  comparison.ask();
  comparison.has_cause = true;
}

void Replica::note_trouble(Trouble kind, std::string text) {
  if (text.empty()) {
    troubles_.erase(kind);
  } else if (std::exchange(troubles_[kind], text) != text) {
    spdlog::error("{}: {}", name.text(), text);
  }
}

void Replica::end_recheck() {
  if (const auto ended = std::exchange(ledger.note().recheck, std::nullopt))
    has_compared_all = ended->has_every_sum;
}

void Replica::hear_time(Timestamp time) {
  // Any record moves a log on, and one that stands still by a nanosecond each.
  heard_ = {time, now(), heard_ && time - heard_->time < (now() - heard_->at) / 100};
}

CleanCheck Replica::clean_now() const {
  if (!heard_) return {runtime().wall_time()};
  const Duration since = heard_->stands_still ? 0s : now() - heard_->at;
  return {runtime().wall_time(), heard_->time + since, heard_->stands_still};
}

Timestamp Replica::log_time_at(HostTime then) const {
  const CleanCheck time = clean_now();
  return std::min(time.in_log - std::max<Duration>(now() - then.steady, time.on_host - then.wall),
                  then.earlier.log_time_of(then.wall, Duration::max()));
}

}  // namespace varve::splitter
