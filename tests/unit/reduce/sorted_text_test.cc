#include "stored/pack/sorted_text.h"

#include <gtest/gtest.h>

#include "base/util/error.h"
#include "stored_texts.h"

namespace varve {
namespace {

TEST(SortedText, GivesBackWhatAnEarlierReleaseStored) {
  const std::string text = stored_texts::squares();
  EXPECT_EQ(expand_sorted(stored_texts::sorted_squares(), text.size()).text(), text);
}

TEST(SortedText, RefusesMoreThanItsLimit) {
  EXPECT_THROW(expand_sorted(stored_texts::sorted_squares(), stored_texts::squares().size() - 1), Error);
}

}  // namespace
}  // namespace varve
