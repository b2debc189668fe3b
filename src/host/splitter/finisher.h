// The finisher is a second process that lets an edit of a primary outlast the splitter, whose death would end
// it midway. It shares the splitter's opening of the primary, and so its lock, only while it has such edits.
//
// Any thread may call these. They block. If there is no finisher, edits are simply made without one.
#pragma once

#include "base/io/descriptor.h"
#include "base/io/write_alarm.h"
#include "host/splitter/edit_batch.h"

namespace varve::splitter {

// `command` is to call run_finisher(). Call it before there are threads.
void use_finisher(std::vector<std::string> command);

// So that no edit has to wait for that.
void start_finisher();

// It hears from its splitter on its standard input, and returns once that has ended and all is finished.
void run_finisher();

// Should this process die while a Deposit lives, the finisher makes those edits again, in order. A process
// may have been stopped for hours by then, so it is only for a file that no other machine can write.
class Deposit {
 public:
  Deposit(const Descriptor& file, std::span<const Edit> edits);
  Deposit(const Deposit&) = delete;
  Deposit& operator=(const Deposit&) = delete;
  ~Deposit();

  struct Desk;

 private:
  std::unique_ptr<Desk> desk_;
};

// Has the finisher make the edit now, with no sync, and throws its error. False if the caller must make it.
bool hand_over(const Descriptor& file, std::optional<uint32_t> sector_size, const Edit& edit,
               const WriteAlarm* alarm);

}  // namespace varve::splitter
