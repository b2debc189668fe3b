// Reads a file of bbolt, the B+ tree in which etcd keeps its data.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

namespace varve {

using BoltVisitor = std::function<void(std::string_view key, std::string_view value)>;

// Visits the rows of one bucket, as of the last transaction. Throws kDamaged if the tree is malformed. Does
// nothing if the file is absent, or does not begin as version 2 of the format does.
void visit_bolt_bucket(const std::filesystem::path& file, std::string_view bucket, const BoltVisitor& visit);

}  // namespace varve
