// One protected volume, as its clients and its administrators see it.
#pragma once

#include "host/splitter/origin_work.h"
#include "host/splitter/recheck.h"
#include "host/splitter/rollback.h"

namespace varve::splitter {

class Volume : public nbd::Export {
 public:
  Volume(Host& host, VolumeName name, Primary& primary);

  // As Protection's. It also tries to finish a rollback that a crash cut short.
  Task<> start();
  Task<> stop();
  Task<> promise_to_stay() { return protection_.promise_to_stay(); }
  void expect_successor(bool is_kept) { protection_.expect_successor(is_kept); }
  Task<Error> wait_for_failure() { return protection_.wait_for_failure(); }

  // Any order but kFreeze and kThaw. Fills in `status` as it goes.
  Task<> carry_out(const Order& order, OrderStatus& status);

  const VolumeName& name() const { return replica_.name; }
  Protection& protection() { return protection_; }
  Session session() const { return protection_.session(); }
  bool is_in_rollback() const { return rollback_.is_bound(); }
  bool has_ended() const { return protection_.has_ended(); }
  std::string trouble() const { return replica_.trouble(); }
  bool is_protected() const { return protection_.is_protected(); }
  // Its primary has yet to be filled or checked, so it is right only as this serves it.
  bool is_unfinished() const;
  bool has_clients() const { return clients_ > 0; }
  uint64_t connections() const { return connections_; }  // So far.
  void note_machine_trouble(std::string text) { replica_.note_trouble(Trouble::kMachine, std::move(text)); }
  bool is_reshaping() const { return reshaping_.in_use() > 0; }

  // Whether it is still starting, or a write has waited for the cluster for a while.
  bool is_stalled() const;

  // Nothing unless clients can use it now. Zero once its protection has ended.
  std::optional<GroupId> served_in() const;
  void require_service() const;

  // Throws if its state cannot be saved, which a start needs.
  Task<> checkpoint() { return replica_.checkpoint(); }

  uint64_t size() const override { return replica_.primary.size(); }
  uint32_t sector_size() const override { return replica_.primary.sector_size(); }
  bool writable() const override { return true; }
  Task<Bytes> read(uint64_t offset, size_t length) override;
  Task<> write(uint64_t offset, Bytes content) override;
  bool begin_write(uint64_t offset, const Bytes& content, const nbd::Ticket& ticket) override;
  std::shared_ptr<const nbd::Source> source() override;
  Task<> zero(uint64_t offset, uint64_t length, bool keep_allocated) override;
  Task<> flush() override;
  Task<std::vector<nbd::Extent>> extents(uint64_t offset, uint64_t length) override;
  Task<> wait_until_started() override { return started_.get(); }
  void on_connect() override;
  void on_disconnect() override { --clients_; }

 private:
  void require_no_clients(std::string_view action) const;
  Task<> verify_whole(const Order& order, OrderStatus& status);
  Task<> resize(const Order& order);
  Task<> change_size(uint64_t size);
  Task<> wait_out_gap();

  Replica replica_;
  Protection protection_;
  Promise<> started_;  // Set whatever came of it.
  uint32_t clients_ = 0;
  uint64_t connections_ = 0;
  bool shrinking_ = false;
  uint64_t may_shrink_ = 0;  // The token of the last kSettle, unless a resize has begun since.
  Semaphore reshaping_{1};   // Held by a resize or a rollback.
  Rollback rollback_;
  Rechecker rechecker_{replica_, protection_};
  OriginWork origin_work_{replica_, protection_};
  Scope rechecking_;
};

}  // namespace varve::splitter
