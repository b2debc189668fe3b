// An S3 service on a local disk that behaves like a cheap, distant one.
#pragma once

#include <CLI/App.hpp>

namespace varve::lab {

// Adds `s3`, which runs the store in the foreground. Its one access key comes from the environment.
void add_store_server_command(CLI::App& app);

}  // namespace varve::lab
