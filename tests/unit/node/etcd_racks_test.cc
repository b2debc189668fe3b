#include <gtest/gtest.h>

#include "node/etcd/racks.h"

namespace varve {
namespace {

// One letter for each node's rack, or '-' for none. The machines are called 0, 1 and so on.
std::vector<RackedHost> nodes_in(std::string_view racks) {
  std::vector<RackedHost> nodes;
  for (const char rack : racks)
    nodes.push_back({std::to_string(nodes.size()), rack == '-' ? "" : std::string(1, rack)});
  return nodes;
}

std::string chosen(std::string_view racks) {
  std::string hosts;
  for (const std::string& host : choose_etcd_hosts(nodes_in(racks))) hosts += host;
  return hosts;
}

TEST(EtcdRacks, FiveMachinesGetFiveMembers) {
  EXPECT_EQ(chosen("----"), "012");
  EXPECT_EQ(chosen("-----"), "01234");
  EXPECT_EQ(chosen("aaaaaaaa"), "01234");
  EXPECT_EQ(choose_etcd_hosts({{"x", ""}, {"x", ""}, {"y", ""}, {"y", ""}, {"z", ""}}).size(), 3U);
}

TEST(EtcdRacks, MembersAreSpreadHoweverTheNodesAreNamed) {
  EXPECT_EQ(chosen("aabbcc"), "01234");
  EXPECT_EQ(chosen("aaaabbbbcccc"), "01458");
  EXPECT_EQ(chosen("aabc"), "023");
  EXPECT_EQ(chosen("aaaabc"), "045");
}

TEST(EtcdRacks, ARackWithHalfOfTheMembersIsNamed) {
  const auto nodes = nodes_in("aabbcc-");
  EXPECT_EQ(describe_crowded_rack({"0", "1", "2"}, nodes),
            "a holds 2 of etcd's 3 members, so etcd stops if it fails");
  EXPECT_TRUE(describe_crowded_rack({"0", "2", "3", "4"}, nodes));
  EXPECT_FALSE(describe_crowded_rack({"0", "1", "2", "3", "4"}, nodes));
  EXPECT_FALSE(describe_crowded_rack({"0", "6", "elsewhere"}, nodes));
  EXPECT_FALSE(describe_crowded_rack({"0", "1", "2"}, nodes_in("aaa")));
}

}  // namespace
}  // namespace varve
