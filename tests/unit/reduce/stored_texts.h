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

inline std::string squares_and_ids() { return squares() + " 0123abcd4567 89ABCDEF \xff"; }

// With the codec kText, in runs.
inline Bytes phrased_squares_and_ids() {
  return Bytes(boost::algorithm::unhex(std::string(
      "8e08ff0716fe7a7afd6f77fc7274fb6973fa2073f96564f82031f7fefef672fdf56ffcf420fbf3f90af2f7f7f1f4faf0"
      "f5f3eff620eef6f8edf1f0ecf2f2ebedefeaecece9edee028c01a0019101ffbb5636a01f00001804c08fa40d00005b3f"
      "dd5627400098c0c20db041eccf1b7e7407fb109041035a848c0120084400b6c818300488c428d30080d126c0b8851d88"
      "b4b4c8d814323228c2fa12a0313bf99c24662f15a81bc6207bd62e80f6018900942142088b61dc70e8b47583b4633b75"
      "2c6f65ff12a424148786df5044704660a496b6da4101000b0123abcd456789abcdefff")));
}

}  // namespace varve::stored_texts
