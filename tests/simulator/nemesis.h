// The faults. Each begins, lasts a while and is undone, and many overlap.
#pragma once

#include "node/admin/messages.h"
#include "simulator/meddler.h"

namespace varve::sim {

class Nemesis {
 public:
  Nemesis(Estate& estate, std::deque<HostMachine>& hosts);

  // Returns once the storm is over and every fault has been undone.
  Task<> run();

 private:
  using Fault = Task<> (Nemesis::*)();
  using Objects = std::map<std::string, Bytes>;

  Task<> kill_node();
  Task<> cut_power();
  Task<> black_out();
  Task<> pause();
  Task<> partition();
  Task<> isolate();
  Task<> reset_connections();
  Task<> lose_packets();
  Task<> slow_disk();
  void set_step_time(Machine& node, Duration step);
  Task<> slow_processors();
  Task<> thin_link();
  Task<> fill_disk();
  Task<> fail_reads();
  Task<> fail_reads_on_host();
  Task<> upset_etcd();
  Task<> upset_store();
  Task<> jump_clock();
  Task<> stand_still();
  Task<> count_clocks();
  Task<> excuse_groups_led_by(const Machine& machine, Window times);
  Task<> inflict(Fault fault);
  Task<> leave_clock_wrong(Machine& machine, Duration error, Machine* with = nullptr);
  Task<> jump_minority_of_clocks();
  Task<> crash_host();
  Task<> strand_writes();
  Task<> restart_host();
  Task<> bypass();
  Task<> note_ends_of_bypasses();
  Task<> drain_node();
  Task<> move_log();
  Task<> change_policy();
  Task<> change_policy_of(std::string name, bool changes_copies);
  Task<> change_policy_behind_leader(std::string group, SetPolicyRequest request);
  Task<> damage_index();
  Task<> change_metadata();
  Task<> meddle() { return meddler_.meddle(); }

  Task<> hide_objects();
  Task<> turn_bucket_back();

  // These lose what was synced.
  Task<> swap_disk();
  Task<> damage_disk();
  Task<> break_disk();
  Task<> remove_node();
  Task<> wipe_host_state();
  Task<> wipe_two_at_once();
  Task<> forget_last_moments();
  Task<> go_back_with_memory();

  // Stops the machines, calls `meanwhile` on each, and starts them again one by one. Skips any that another
  // fault has.
  Task<> take_down(std::vector<Machine*> machines, bool by_power,
                   std::function<void(Machine&)> meanwhile = {});
  Task<> admit(const NodeName& node);
  Task<> linger() { return sleep_for(spread(world_, 1ms, 12s)); }
  Task<> linger_with_failing_reads();
  Task<> keep_old_disks();
  Task<> keep_old_buckets();
  bool begin_absence();
  void end_absence();
  void silence(const Machine& machine);
  Machine& any_machine();
  NodeMachine& any_node() { return pick(world_, estate_.nodes); }
  NodeMachine& victim();
  void note_harm(const Machine& node);

  Estate& estate_;
  size_t removed_ = 0;                    // Nodes that are not admitted again yet.
  const Machine* wrong_clock_ = nullptr;  // Until the others have had time to notice that it is mended.
  int network_faults_ = 0;
  std::map<const Machine*, Window> crawls_;  // Each node's last spell of being too slow to read a clock.
  size_t broken_ = 0;  // Processes whose journal may have failed, and that are not restarted yet.
  World& world_;
  std::deque<HostMachine>& hosts_;
  Meddler meddler_{estate_, hosts_};
  NodeMachine& first_victim_;
  std::vector<SimDisk::Image> old_disks_;  // Of the first victim.
  std::vector<Objects> old_buckets_;
};

}  // namespace varve::sim
