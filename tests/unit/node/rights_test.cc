#include "node/access/rights.h"

#include <gtest/gtest.h>

#include "protocol/access_messages.h"

namespace varve {
namespace {

Identity limited(Role role, std::vector<std::string> grants) {
  return {.role = role, .name = "ada", .groups = std::move(grants)};
}

TEST(Rights, APatternMatchesWholeNames) {
  for (const auto& [pattern, name, matches] :
       std::vector<std::tuple<std::string, std::string, bool>>{{"dev", "dev", true},
                                                               {"dev", "dev-a", false},
                                                               {"dev-*", "dev-", true},
                                                               {"dev-*", "my-dev-a", false},
                                                               {"*-db", "a-db", true},
                                                               {"*-db", "a-db2", false},
                                                               {"a*a", "a", false},
                                                               {"a*b*c", "a-c-b-c", true},
                                                               {"a*b*b", "ab", false},
                                                               {"**", "x", true},
                                                               {"*", "", false}}) {
    EXPECT_EQ(has_right(limited(Role::kViewer, {pattern}), Right::kSee, name), matches)
        << pattern << " " << name;
  }
}

TEST(Rights, AGrantGivesNoMoreThanTheRoleAndNothingOfTheCluster) {
  EXPECT_FALSE(has_right(limited(Role::kViewer, {"g:read"}), Right::kRead, "g"));
  EXPECT_FALSE(has_right(limited(Role::kOperator, {"g:manage"}), Right::kManage, "g"));
  EXPECT_FALSE(has_right(limited(Role::kAdmin, {"*"}), Right::kAdminister, "g"));
  EXPECT_FALSE(has_right(limited(Role::kAdmin, {"*"}), Right::kSee));
  EXPECT_FALSE(has_right(limited(Role::kOperator, {"g:later-right"}), Right::kRead, "g"));
  EXPECT_FALSE(has_right({Role::kInvited}, Right::kSee, "g"));
  EXPECT_TRUE(has_right({Role::kAdmin}, Right::kAdminister));
}

TEST(Rights, ReadingCloningAndChangingAreApart) {
  const Identity who = limited(Role::kOperator, {"a:read", "b:clone", "c:rollback"});
  for (const auto& [right, group] :
       {std::pair(Right::kRead, "a"), std::pair(Right::kClone, "b"), std::pair(Right::kRollBack, "c")}) {
    for (const std::string_view other : {"a", "b", "c", "d"})
      EXPECT_EQ(has_right(who, right, other), other == group);
  }
}

TEST(Rights, NobodyHandsOnWhatALaterGroupCouldAdd) {
  const Identity maker = limited(Role::kOperator, {"dev-*", "orders:read"});
  EXPECT_TRUE(has_all_rights_of(maker, limited(Role::kOperator, {"dev-*-db", "orders:read"})));
  EXPECT_TRUE(has_all_rights_of(maker, limited(Role::kViewer, {"orders"})));
  for (const char* grant : {"dev*", "*dev-a", "orders", "orders*:read"})
    EXPECT_FALSE(has_all_rights_of(maker, limited(Role::kOperator, {grant}))) << grant;
  EXPECT_FALSE(has_all_rights_of(limited(Role::kAdmin, {"*"}), {Role::kViewer}));
}

// The array's head is its first byte, and ends in the number of its fields.
TEST(Rights, ACredentialWithoutThemIsStoredAsTheLastReleaseReadsIt) {
  Credential credential{.id = "AB", .holder = {Role::kHost, "db7"}};
  const auto fields = [&] { return encode(credential).data()[0] & 0x1f; };
  EXPECT_EQ(fields(), 8);
  const size_t bare = encode(credential).size();
  EXPECT_EQ(decode<Credential>(encode(credential)), credential);
  credential.holder.groups = {"g"};
  EXPECT_EQ(encode(credential).size(), bare + 5);  // A list of one letter, and two empty texts.
  credential.inviter = "ada";
  EXPECT_EQ(fields(), 10);
  EXPECT_EQ(decode<Credential>(encode(credential)), credential);
}

}  // namespace
}  // namespace varve
