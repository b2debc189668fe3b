// Takes out of an answer about the cluster all that `who` may not see. Each leaves it whole for someone who
// is not limited to groups.
#pragma once

#include "node/admin/messages.h"
#include "node/admin/protection_record.h"
#include "node/admin/store_watch.h"
#include "node/history/drills.h"
#include "protocol/access_messages.h"
#include "protocol/ship_messages.h"
#include "protocol/upgrade_messages.h"

namespace varve {

void hide_from(const Identity& who, Inventory& inventory);
void hide_from(const Identity& who, FirstSeen& seen);
void hide_from(const Identity& who, std::map<std::string, Drill>& drills);
void hide_from(const Identity& who, CollectorStatus& status);
void hide_from(const Identity& who, JobState<CheckReport>& check);
void hide_from(const Identity& who, ShipCounters& counters);
void hide_from(const Identity& who, StoreNews& news);
void hide_from(const Identity& who, PeriodProtection& period);
void hide_from(const Identity& who, UpgradeReport& report);
void hide_from(const Identity& who, std::map<GroupId, std::string>& deleted_groups);

// The hosts that are left serve one of its groups, or are limited to those.
void hide_from(const Identity& who, std::vector<EnrolledHost>& hosts);

// Those that are left are of hosts that it could have invited.
void hide_from(const Identity& who, std::vector<Credential>& credentials);

}  // namespace varve
