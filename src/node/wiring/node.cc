#include "node/wiring/node.h"

#include <spdlog/spdlog.h>

#include "node/access/invitations.h"
#include "node/admin/admin_service.h"
#include "node/admin/audited_calls.h"
#include "node/admin/damage_follower.h"
#include "node/admin/limited_calls.h"
#include "node/admin/membership.h"
#include "node/admin/store_watch.h"
#include "node/admin/trend.h"
#include "node/admin/upgrade_steps.h"
#include "node/catalogue/catalogue_service.h"
#include "node/catalogue/ownership.h"
#include "node/catalogue/stray_list.h"
#include "node/collect/burial.h"
#include "node/collect/damage.h"
#include "node/collect/roll_call.h"
#include "node/control/control_service.h"
#include "node/control/webhook.h"
#include "node/history/drills.h"
#include "node/history/limited_history.h"
#include "node/history/recent_uploads.h"
#include "node/history/service.h"
#include "node/hosts/bookmark_schedule.h"
#include "node/hosts/order_relay.h"
#include "node/index/cluster_index.h"
#include "node/log/log_service.h"
#include "node/wiring/index_pruning.h"
#include "protocol/cluster_client.h"

namespace varve {
namespace {

// Each part registers its own handlers, and may use the parts that are declared before it.
class WiredNode : public Node {
 public:
  WiredNode(const Parts& parts, std::unique_ptr<Directory> directory, std::unique_ptr<Journal> journal)
      : name_(parts.self.name),
        address_(parts.self.address),
        kv_(parts.kv),
        directory_(std::move(directory)),
        journal_(std::move(journal)),
        rpc_(parts.network),
        cluster_(rpc_, {parts.self.address}),
        logs_(LogService::start({name_, kv_, *directory_, *journal_, rpc_, server_, parts.record_memory,
                                 parts.bucket, &parts.journal_disk, parts.boot})),
        link_({name_, parts.bucket.store, *directory_, rpc_, server_, parts.link}),
        index_(name_, *directory_, rpc_, server_, parts.index_disk, link_.store(Purpose::kRoutine),
               parts.bucket.key, parts.index_memory),
        catalogues_(kv_, *directory_, parts.bucket, server_),
        history_({link_.store(Purpose::kRestore), parts.bucket.key}, cluster_, server_, parts.scratch,
                 parts.index_disk),
        drills_(kv_, *directory_, server_, [this] { return logs_->cluster_time(); }),
        store_watch_({name_, kv_, *directory_, parts.bucket, parts.trend_period > 0s}, server_),
        uploads_(store_watch_, parts.index_disk, parts.upload_cache, server_),
        shipper_(Shipper::start({name_,
                                 kv_,
                                 *directory_,
                                 *logs_,
                                 {uploads_, parts.bucket.key},
                                 link_,
                                 &index_,
                                 parts.index_disk,
                                 rpc_,
                                 server_,
                                 parts.ship,
                                 std::bind_front(load_spoiled, std::ref(kv_)),
                                 std::bind_front(&DamageFollower::follow_up, &damage_)})),
        splitters_(
            *logs_, [this](const std::string& host) { return credentials_.is_host_revoked(host); }, server_),
        orders_(*logs_, splitters_, server_),
        schedule_(*logs_, cluster_, server_),
        refresher_(parts.kv, *logs_, *shipper_, cluster_, {link_.store(Purpose::kRoutine), parts.bucket.key},
                   parts.refresh),
        collector_(Collector::start(
            {name_, kv_, *directory_, *logs_, *journal_, parts.bucket, link_, rpc_, server_, parts.collect})),
        roll_call_(kv_, parts.bucket.store),
        credentials_(
            kv_, server_, rpc_, *directory_, [this] { return logs_->cluster_time(); },
            [this] { return logs_->is_time_agreed(); }),
        audit_(name_, kv_, parts.journal_disk, server_, [this] { return logs_->cluster_time(); }),
        limited_history_({link_.store(Purpose::kRestore), parts.bucket.key}, cluster_, audit_, server_),
        invitations_(
            {kv_, *directory_, credentials_, audit_, parts.signer, [this] { return logs_->cluster_time(); }},
            server_),
        trend_(name_, parts.trend_period, kv_, *directory_, cluster_, server_),
        admin_({kv_, *directory_, *logs_, catalogues_, parts.bucket, credentials_,
                [this] { return control::load_webhook_failure(kv_); }},
               server_),
        upgrade_(kv_, parts.self.release, server_),
        control_({name_,
                  kv_,
                  cluster_,
                  {link_.store(Purpose::kRestore), parts.bucket.key},
                  parts.scratch,
                  audit_,
                  [this] { return logs_->cluster_time(); },
                  [this](const Identity& who) { return credentials_.is_revoked(who); }},
                 server_) {
    logs_->watch_store(store_watch_);
    tasks_.spawn(prune_index(kv_, index_));
    serve_burials(kv_, parts.bucket, server_);
    serve_strays(kv_, parts.bucket, server_);
    audit_calls(server_, audit_, *directory_);
    admit_limited_callers(server_, *directory_);
    history_.on_damage = std::bind_front(&DamageFollower::follow_up, &damage_);
    credentials_.has_adopted = [this]() -> Task<bool> { co_return (co_await load_owner(kv_)).value.era > 0; };
    // A recovered cluster has its revocations back by the time that it has its history.
    server_.after<AdoptRequest>([this](auto, auto, auto) { return credentials_.wait_for_archive(); });
  }

  Task<> listen(Network& network, Address address) {
    co_await credentials_.wait_until_loaded();
    server_.start(network.listen(address));
  }

  CredentialList& credentials() override { return credentials_; }
  ClusterClient& cluster() override { return cluster_; }
  Link& link() override { return link_; }
  Timestamp cluster_time() const override { return logs_->cluster_time(); }

  void sign_with(TlsCredentials signer) override { invitations_.sign_with(std::move(signer)); }

  ~WiredNode() override { server_.stop(); }

  Task<> wait_until_removed() override { return race(wait_until_unlisted(), watch_protocol(kv_)); }

 private:
  Task<> wait_until_unlisted() {
    while (const NodeInfo* listed = directory_->nodes().find(name_)) {
      if (listed->address != address_) throw namesake_at(*listed);
      co_await directory_->nodes().changed().wait();
    }
    spdlog::info("{} has been removed from the cluster", name_);
  }

  NodeName name_;
  Address address_;
  Kv& kv_;
  std::unique_ptr<Directory> directory_;
  std::unique_ptr<Journal> journal_;
  RpcClient rpc_;
  RpcServer server_;
  ClusterClient cluster_;
  std::unique_ptr<LogService> logs_;
  Link link_;
  ClusterIndex index_;
  CatalogueService catalogues_;
  HistoryService history_;
  DrillService drills_;
  StoreWatch store_watch_;
  RecentUploads uploads_;
  std::unique_ptr<Shipper> shipper_;
  SplitterWatch splitters_;
  OrderRelay orders_;
  BookmarkSchedule schedule_;
  Refresher refresher_;
  std::unique_ptr<Collector> collector_;
  RollCallAnswerer roll_call_;
  CredentialList credentials_;
  AuditLog audit_;
  LimitedHistory limited_history_;
  Invitations invitations_;
  Trend trend_;
  AdminService admin_;
  UpgradeService upgrade_;
  control::ControlService control_;
  control::WebhookService webhook_{{name_, kv_, *directory_, cluster_, audit_}, server_};
  DamageFollower damage_{cluster_};
  Scope tasks_;
};

}  // namespace

Task<std::unique_ptr<Node>> Node::start(Parts parts) {
  auto journal = co_await Journal::open(parts.journal_disk, parts.journal_size);
  parts.ship.journal_size = parts.journal_size;
  co_await register_node(parts.kv, parts.network, parts.self);
  auto directory = std::make_unique<Directory>(parts.kv);
  co_await directory->wait_until_loaded();
  auto node = std::make_unique<WiredNode>(parts, std::move(directory), std::move(journal));
  co_await node->listen(parts.network, parts.listen.empty() ? parts.self.address : parts.listen);
  co_return node;
}

}  // namespace varve
