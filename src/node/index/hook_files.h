// The files of a shard: numbered lists of what was added. See docs/format/index.md.
#pragma once

#include "base/io/disk.h"
#include "node/index/messages.h"

namespace varve {

std::string hook_file_name(HookFile file);

// Those that the disk has, in order.
Task<std::set<HookFile>> list_hook_files(Disk& disk);

Bytes encode_hook_record(PackId pack, std::span<const HookEntry> entries);

// Goes through the sound records until `take` refuses one. Returns the length of those that it took.
size_t read_hook_records(ByteView records, const std::function<bool(PackId, std::vector<HookEntry>)>& take);

// The records of the packs that are not condemned, if enough others are for the file to be worth replacing.
Task<std::optional<std::vector<AddHooksRequest>>> read_survivors(Disk& disk, HookFile file,
                                                                 const IsCondemned& is_condemned);

}  // namespace varve
