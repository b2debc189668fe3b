// The API's description, in OpenAPI 3.1.
#include <regex>

#include "node/web/routes.h"

namespace varve {
namespace {

using nlohmann::json;

// Later releases only add properties, so none of these is closed.
constexpr std::string_view kSchemas = R"({
  "Refusal": {"type": "object", "required": ["error", "exit_code"], "properties": {
    "error": {"type": "string"},
    "exit_code": {"type": "integer", "description": "What a command would exit with"}}},
  "Plan": {"type": "object", "required": ["losses", "warnings", "confirm"], "properties": {
    "losses": {"type": "array", "items": {"type": "string"}, "description": "Show these before you confirm"},
    "warnings": {"type": "array", "items": {"type": "string"}},
    "confirm": {"type": "string", "description": "Send the same request again, with this in its query"},
    "time": {"type": "string", "format": "date-time", "description": "Of a rollback's point"},
    "unproven": {"type": "boolean"},
    "earlier": {"type": "boolean"}}},
  "Settings": {"type": "object", "description": "As in the file of `varve apply`", "properties": {
    "keep_all": {"type": "string", "examples": ["72h"]},
    "keep": {"type": "array", "items": {"type": "string"}, "examples": [["1h:30d", "month:7y"]]},
    "time_zone": {"type": "string", "examples": ["Europe/Berlin"]},
    "on_overload": {"enum": ["slow", "gap"]},
    "max_stall": {"type": "string", "examples": ["5s"]},
    "copies": {"type": "integer"},
    "bookmark_every": {"type": "string", "examples": ["1h"]},
    "bookmark_freeze": {"type": "boolean"}}},
  "Policy": {"type": "object", "required": ["keep_all_seconds", "keep", "on_overload", "copies"], "properties": {
    "keep_all_seconds": {"type": "number"},
    "keep": {"type": "array", "items": {"type": "object", "required": ["every_seconds", "for_seconds"], "properties": {
      "every_seconds": {"type": "number", "description": "A month and a year have their mean lengths"},
      "for_seconds": {"type": "number"},
      "calendar": {"enum": ["day", "week", "month", "year"], "description": "Only if it keeps the last point of each"},
      "for": {"type": "string", "examples": ["7y"], "description": "Only with `calendar`"}}}},
    "time_zone": {"type": "string"},
    "on_overload": {"enum": ["slow", "gap"]},
    "max_stall_seconds": {"type": "number"},
    "copies": {"type": "integer"},
    "bookmark_every_seconds": {"type": "number"},
    "bookmark_freeze": {"type": "boolean"}}},
  "GroupPolicy": {"type": "object", "required": ["name", "policy"], "properties": {
    "name": {"type": "string"},
    "policy": {"$ref": "#/components/schemas/Policy"}}},
  "Stretch": {"type": "object", "required": ["from", "to"], "properties": {
    "from": {"type": "string", "format": "date-time"},
    "to": {"type": ["string", "null"], "format": "date-time", "description": "Null while it is open"}}},
  "Group": {"type": "object", "required": ["name", "state", "policy", "volumes"], "properties": {
    "name": {"type": "string"},
    "state": {"type": "string"},
    "policy": {"$ref": "#/components/schemas/Policy"},
    "leader": {"type": ["string", "null"]},
    "journal_nodes": {"type": "array", "items": {"type": "string"}},
    "lag_seconds": {"type": ["number", "null"]},
    "restorable": {"type": "array", "items": {"$ref": "#/components/schemas/Stretch"}},
    "gaps": {"type": "array", "items": {"$ref": "#/components/schemas/Stretch"}},
    "attention": {"type": "array", "items": {"type": "object"}},
    "volumes": {"type": "array", "items": {"type": "object"}}}},
  "Bookmark": {"type": "object", "required": ["name", "time", "pinned", "scheduled"], "properties": {
    "name": {"type": "string"},
    "time": {"type": "string", "format": "date-time"},
    "pinned": {"type": "boolean"},
    "scheduled": {"type": "boolean"}}},
  "Invitation": {"type": "object", "required": ["token", "id", "name", "groups", "expires"], "properties": {
    "token": {"type": "string", "description": "For `varve join`. It is shown only now"},
    "id": {"type": "string"},
    "name": {"type": "string"},
    "groups": {"type": ["array", "null"], "items": {"type": "string"}, "description": "Null for all"},
    "expires": {"type": "string", "format": "date-time"}}},
  "Job": {"type": "object", "required": ["id", "operation", "group", "state", "progress"], "properties": {
    "id": {"type": "string"},
    "operation": {"enum": ["rollback", "shrink"]},
    "group": {"type": "string"},
    "summary": {"type": "string"},
    "user": {"type": "string"},
    "node": {"type": "string"},
    "state": {"enum": ["running", "succeeded", "failed", "cancelled"]},
    "started": {"type": "string", "format": "date-time"},
    "ended": {"type": ["string", "null"], "format": "date-time"},
    "cancellable": {"type": "boolean"},
    "progress": {"type": "object", "required": ["step", "done_bytes", "total_bytes"], "properties": {
      "step": {"type": "string"},
      "done_bytes": {"type": "integer"},
      "total_bytes": {"type": "integer"}}},
    "notes": {"type": "array", "items": {"type": "string"}},
    "undo": {"type": ["string", "null"], "description": "The bookmark of the state before a rollback"},
    "result": {"type": ["object", "null"], "description": "What its command prints with --json"},
    "error": {"type": ["string", "null"]},
    "exit_code": {"type": ["integer", "null"]}}}
})";

json schema_of(std::string_view type) {
  if (type.ends_with("[]")) return {{"type", "array"}, {"items", schema_of(type.substr(0, type.size() - 2))}};
  if (std::isupper(type.front()) != 0) return {{"$ref", fmt::format("#/components/schemas/{}", type)}};
  return {{"type", type}};
}

json as_content(json schema) { return {{"application/json", {{"schema", std::move(schema)}}}}; }

json response_of(std::string_view description, std::string_view type) {
  const bool is_media_type = type.find('/') != std::string_view::npos;
  return {{"description", description},
          {"content", is_media_type ? json{{type, json::object()}} : as_content(schema_of(type))}};
}

bool takes(const ApiRoute& route, std::string_view parameter) {
  return std::ranges::count(route.query, parameter, &ApiField::name) > 0;
}

json parameters_of(const ApiRoute& route) {
  json parameters = json::array();
  const auto add = [&](std::string_view place, const ApiField& field) {
    parameters.push_back({{"name", field.name},
                          {"in", place},
                          {"description", field.help},
                          {"required", field.is_required},
                          {"schema", schema_of(field.type)}});
  };
  static const std::regex kName(R"(\{(\w+)\})");
  const std::string path(route.path);
  for (std::sregex_iterator name(path.begin(), path.end(), kName); name != std::sregex_iterator(); ++name)
    add("path", {name->str(1), "string", fmt::format("Names the {}", name->str(1)), true});
  for (const ApiField& field : route.query) add("query", field);
  if (route.takes_key)
    add("header", {"Idempotency-Key", "string", "A repeat with the same key gets the first one's answer"});
  return parameters;
}

json body_of(const ApiRoute& route) {
  json schema = {{"type", "object"}, {"additionalProperties", false}, {"required", json::array()}};
  for (const ApiField& field : route.body) {
    json property = schema_of(field.type);
    property["description"] = field.help;
    schema["properties"][std::string(field.name)] = property;
    if (field.is_required) schema["required"].push_back(field.name);
  }
  return {{"required", true}, {"content", as_content(schema)}};
}

json responses_of(const ApiRoute& route) {
  json responses = {{std::to_string(route.status), response_of("Done", route.reply)},
                    {"default", response_of("A refusal", "Refusal")}};
  if (takes(route, "confirm"))
    responses["428"] = response_of("It would lose something, and needs `confirm`", "Plan");
  if (!takes(route, "dry_run")) return responses;
  if (route.status == 200) {
    const json either = {{"anyOf", json::array({schema_of(route.reply), schema_of("Plan")})}};
    responses["200"] = {{"description", "Done, or with `dry_run` the plan"}, {"content", as_content(either)}};
  } else {
    responses["200"] = response_of("With `dry_run`, the plan", "Plan");
  }
  return responses;
}

}  // namespace

json describe_api() {
  json paths;
  for (const ApiRoute& route : api_routes()) {
    json operation = {{"operationId", route.name},
                      {"summary", route.summary},
                      {"parameters", parameters_of(route)},
                      {"responses", responses_of(route)}};
    if (!route.body.empty()) operation["requestBody"] = body_of(route);
    if (route.access == ApiAccess::kOpen) operation["security"] = json::array();
    std::string method(route.method);
    for (char& letter : method) letter = static_cast<char>(std::tolower(letter));
    paths[std::string(route.path)][method] = operation;
  }
  const json token = {{"type", "http"}, {"scheme", "bearer"}, {"description", "From `varve token`"}};
  return {{"openapi", "3.1.0"},
          {"info", {{"title", "Varve"}, {"version", "1"}}},
          {"security", json::array({json{{"token", json::array()}}})},
          {"paths", paths},
          {"components", {{"schemas", json::parse(kSchemas)}, {"securitySchemes", {{"token", token}}}}}};
}

}  // namespace varve
