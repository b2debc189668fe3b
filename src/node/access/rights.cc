#include "node/access/rights.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/util/error.h"
#include "base/util/names.h"
#include "clients/net/role.h"

namespace varve {
namespace {

using Rights = uint32_t;  // A bit for each.

constexpr size_t kMostGrants = 64;
constexpr std::array<std::string_view, 8> kRightNames = {"see",      "read",   "clone",   "bookmark",
                                                         "rollback", "manage", "protect", "administer"};

constexpr Rights bit(Right right) { return Rights{1} << static_cast<unsigned>(right); }

constexpr Rights kOfOperators =
    bit(Right::kSee) | bit(Right::kRead) | bit(Right::kClone) | bit(Right::kBookmark) | bit(Right::kRollBack);

Rights rights_of(Role role) {
  switch (role) {
    case Role::kNode:
    case Role::kAdmin:
      return kOfOperators | bit(Right::kManage) | bit(Right::kAdminister);
    case Role::kOperator:
      return kOfOperators;
    case Role::kViewer:
      return bit(Right::kSee);
    case Role::kHost:
      return bit(Right::kSee) | bit(Right::kClone) | bit(Right::kProtect);
    case Role::kInvited:
      break;
  }
  return 0;
}

Rights grantable_to(Role role) { return rights_of(role) & ~bit(Right::kAdminister); }

struct Grant {
  std::string_view pattern;
  Rights rights = ~Rights{};
  bool has_unknown_right = false;  // It gives nothing.
};

Grant parse_grant(std::string_view text) {
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos) return {text};
  Grant grant{text.substr(0, colon), bit(Right::kSee)};
  for (size_t from = colon + 1; from <= text.size();) {
    const size_t end = std::min(text.find(',', from), text.size());
    const auto* found = std::ranges::find(kRightNames, text.substr(from, end - from));
    if (found == kRightNames.end()) {
      grant.has_unknown_right = true;
    } else {
      grant.rights |= bit(static_cast<Right>(found - kRightNames.begin()));
    }
    from = end + 1;
  }
  if ((grant.rights & bit(Right::kManage)) != 0) grant.rights |= kOfOperators;
  if ((grant.rights & bit(Right::kRollBack)) != 0) grant.rights |= bit(Right::kBookmark);
  return grant;
}

// `name` may be a pattern too. Only a * matches its *, so then `pattern` matches all that `name` does.
bool matches(std::string_view pattern, std::string_view name) {
  const size_t first = pattern.find('*');
  if (first == std::string_view::npos) return pattern == name;
  const size_t last = pattern.rfind('*');
  const std::string_view tail = pattern.substr(last + 1);
  if (name.size() < first + tail.size() || !name.starts_with(pattern.substr(0, first)) ||
      !name.ends_with(tail))
    return false;
  name = name.substr(first, name.size() - first - tail.size());
  for (size_t star = first; star < last;) {
    const size_t next = pattern.find('*', star + 1);
    const std::string_view part = pattern.substr(star + 1, next - star - 1);
    const size_t found = name.find(part);
    if (found == std::string_view::npos) return false;
    name.remove_prefix(found + part.size());
    star = next;
  }
  return true;
}

Rights rights_in(const Identity& who, std::string_view group) {
  if (!who.is_limited()) return rights_of(who.role);
  Rights rights = 0;
  for (const std::string& text : who.groups) {
    const Grant grant = parse_grant(text);
    if (!group.empty() && matches(grant.pattern, group)) rights |= grant.rights;
  }
  return rights & grantable_to(who.role);
}

std::string name_rights(Rights rights) {
  std::vector<std::string_view> names;
  for (size_t index = 0; index < kRightNames.size(); ++index) {
    if ((rights & bit(static_cast<Right>(index))) != 0) names.push_back(kRightNames[index]);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

bool is_pattern(std::string_view pattern) {
  std::string name(pattern);
  std::ranges::replace(name, '*', 'x');
  try {
    check_name("group", name);
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

std::string_view right_name(Right right) { return kRightNames.at(static_cast<size_t>(right)); }

bool has_right(const Identity& who, Right right, std::string_view group) {
  return (rights_in(who, group) & bit(right)) != 0;
}

void require_right(const Identity& who, Right right, std::string_view group) {
  if (has_right(who, right, group)) return;
  if ((rights_of(who.role) & bit(right)) == 0) {
    Role needed = right == Right::kProtect ? Role::kHost : Role::kAdmin;
    if ((kOfOperators & bit(right)) != 0) needed = Role::kOperator;
    throw Error(ErrorCode::kDenied, "{} has the role {}, and this needs the role {}", who.name,
                role_name(who.role), role_name(needed));
  }
  const std::string limits = fmt::format("{} is limited to {}", who.name, fmt::join(who.groups, " "));
  if (group.empty() || right == Right::kAdminister)
    throw Error(ErrorCode::kDenied, "{}, and this is about the whole cluster", limits);
  throw Error(ErrorCode::kDenied, "{}, and this needs the right {:?} in the group {:?}", limits,
              right_name(right), group);
}

void check_grants(Role role, const std::vector<std::string>& grants) {
  if (grants.size() > kMostGrants)
    throw Error(ErrorCode::kUsage, "at most {} patterns of groups fit: use a * for several", kMostGrants);
  for (const std::string& text : grants) {
    const Grant grant = parse_grant(text);
    if (!is_pattern(grant.pattern) || text.size() > 128) {
      throw Error(
          ErrorCode::kUsage,
          "{:?} is not a pattern of groups: give a group's name, with * for any text, such as 'dev-*'. "
          "Separate several with spaces",
          text.substr(0, 128));
    }
    if (grant.pattern != text && (grant.has_unknown_right || (grant.rights & ~grantable_to(role)) != 0)) {
      throw Error(ErrorCode::kUsage, "{:?} names a right that the role {} cannot be given. It has: {}", text,
                  role_name(role), name_rights(grantable_to(role)));
    }
  }
}

bool has_all_rights_of(const Identity& maker, const Identity& made) {
  if (!made.is_limited()) return (rights_of(made.role) & ~rights_in(maker, "*")) == 0 && !maker.is_limited();
  return std::ranges::all_of(made.groups, [&](const std::string& text) {
    const Grant grant = parse_grant(text);
    return (grant.rights & grantable_to(made.role) & ~rights_in(maker, grant.pattern)) == 0;
  });
}

std::vector<std::string> patterns_with(const Identity& who, Right right) {
  std::vector<std::string> patterns;
  for (const std::string& text : who.groups) {
    const Grant grant = parse_grant(text);
    if ((grant.rights & grantable_to(who.role) & bit(right)) != 0) patterns.emplace_back(grant.pattern);
  }
  return patterns;
}

bool has_right_throughout(const Identity& who, Right right, const std::vector<std::string>& grants) {
  if (grants.empty()) return has_right(who, right);
  return std::ranges::all_of(
      grants, [&](const std::string& text) { return has_right(who, right, parse_grant(text).pattern); });
}

}  // namespace varve
