// Jobs as people and programs see them.
#pragma once

#include <nlohmann/json.hpp>

#include "node/control/job_record.h"

namespace varve::control {

std::string format_job_id(uint64_t id);
uint64_t parse_job_id(std::string_view text);  // Throws kUsage.

std::string_view name_of(JobPhase phase);

// In the words of its command, such as "rollback shop@2027-03-01T14:30:00Z".
std::string summarise(const JobRecord& job);

// What its command prints under --json. The job must have succeeded.
nlohmann::json describe_result(const JobRecord& job);

nlohmann::json describe(const JobRecord& job);

}  // namespace varve::control
