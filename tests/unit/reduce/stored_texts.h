// Texts, and the bytes that they were once stored as. Never change these.
#pragma once

#include <boost/algorithm/hex.hpp>

#include "base/util/bytes.h"

namespace varve::stored_texts {

inline std::string squares() {
  std::string text;
  for (int i = 0; i < 40; ++i) text += "row " + std::to_string(i * i) + " is sorted\n";
  return text + std::string(300, 'z');
}

// With the codec kSorted, of which no writer is left.
inline Bytes sorted_squares() {
  return Bytes(boost::algorithm::unhex(std::string(
      "f607db03e8039905ec02eb038e01bd05aa0384028604ab058a03c0078007c0068006f68138e514d7cca8094b85fd3b2f"
      "ff20a5bb85c2b04e7f7631db746c0191d4f68193a4e17a75ede9c48dddcd9b79b0ae3142935cb046003b467bdc1c1775"
      "b1242616e739d3f0043bffd36a541c52e314ea212c6ca7e553cac8c6063703116f4e3dfed9e8ed8d41857bb24bf3146e"
      "83fc892a1c78b16d743d6bb8879aa3d3fb8391ade823f0835f9566c8032b0c532d473e4ac0f19cd4f6cbf9ee7968ef22"
      "8067d681050b00000000")));
}

}  // namespace varve::stored_texts
